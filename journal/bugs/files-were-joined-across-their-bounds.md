# Files were joined across bounds that did not meet

**Found by.** A review of the known issues, and then an independent test.

**Seen.** The means of January, March and May were joined, though `time_bnds` showed both gaps.

**Cause.** Bounds only ever excused a step.

**Fix.** Bounds that leave a gap refuse the join. They are compared to their rounding, round the globe for longitudes, and to a second in time, since a day may end at 23:59:59. If they overlap, or leave gaps within a file too, the steps decide as before. A first version took an overlap for a meeting, and an independent test joined running means across three missing days.

**Test.** `test_bounds_that_do_not_meet_are_a_gap` and `test_bounds_that_overlap_or_have_no_width_excuse_no_step`.
