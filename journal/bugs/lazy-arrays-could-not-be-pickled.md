# Opened files and large outputs could not be pickled

**Seen.** Sending one to another process raised `AttributeError`.

**Found by** an independent test of inputs and results.

**Cause.** They read through closures.

**Fix.** An opened array is pickled as its path and version, and refuses another version. A result's file has no name, so its array is pickled as the values of the part that was selected.

**Wrong guess.** A subclass of xarray's `MemoryCachedArray` loses its class in every copy.

**Test.** `test_opened_files_are_pickled_unread_and_keep_their_version`, `test_any_part_of_a_result_on_disk_is_that_of_a_held_one`.

**Cost.** Pickling a whole output loads it.
