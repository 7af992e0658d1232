# xarray's own comparisons refused opened files

**Seen.** `xr.testing.assert_equal(eb.open(path), same)` failed.

**Found by** a review of the readers.

**Cause.** Opened datasets were of subclasses, which guarded a save over their file.

**Fix.** The subclasses are gone, since [the wrapped writers](../saving-over-unread-files.md) do that.

**Test.** `test_what_is_opened_is_of_xarrays_own_classes`.

**Cost.** None.
