# A join mixed units, repeated records and left files out

**Seen.** Metres and millimetres were put end to end. An hour in two files came twice. Of files that began at one time, only the last was kept.

**Found by** an independent test of inputs and results.

**Cause.** `combine_by_coords` drops attributes that differ, and places a file by its first coordinate alone.

**Fix.** The join compares units, and places files by all their coordinates. A record that is in two is kept once if it is the same, and is refused otherwise.

**Test.** `test_joined_files_have_every_record_once_and_stay_unread`, `test_files_that_disagree_are_not_joined`.

**Cost.** Units that are the same, in a spelling that it does not know, are refused.
