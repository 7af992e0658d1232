# Files were joined across bounds that did not meet

**Found by.** A review of the known issues, and then an independent test.

**Seen.** The means of January, March and May were joined, though `time_bnds` showed both gaps.

**Cause.** Bounds only ever excused a step.

**Fix.** Where cells have bounds, those alone decide. They are compared to their rounding, round the globe for longitudes, and to a second in time, since a day may end at 23:59:59. If they do not meet within a file either, the steps decide as before.

**Test.** `test_bounds_that_do_not_meet_are_a_gap`.
