# An opened file's booleans were read from its successor

**Seen.** They were paired with the old file's depths.

**Found by** an independent test of inputs and results.

**Cause.** Arrays that are no numbers were handed on as xarray had them, with no check of the version.

**Fix.** Every array of an opened file is read through `Dataset.part`.

**Test.** `test_an_opened_mask_is_not_read_from_a_later_file`.

**Cost.** None is known, and none was measured.
