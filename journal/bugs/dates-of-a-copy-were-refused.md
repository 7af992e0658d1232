# A program refused a NetCDF copy of its own dates

**Seen.** It had been traced on dates in memory.

**Found by** a review of the known limits.

**Cause.** It noted the times as numbers, which each file counts from its own origin. It also noted the order of the coordinates, which NetCDF changes.

**Fix.** It notes the first date and the intervals. Of the inputs' order, only that of the observed quantities counts.

**Test.** `test_a_program_takes_its_dates_from_a_netcdf_copy`.

**Cost.** None.
