# An attribute of zone moved Unix times, and counts jumped with summer time

**Found by** an independent reading of the latest fixes to the readers, before they were released.

**How it showed.** `seconds since 1970-01-01` with a `timezone` moved by five hours. Hours that were
counted across the start of summer time lost one.

**Cause.** The fix for an ignored `time_zone` took every decoded date for the time on a wall clock.

**Fix.** Only a count's origin has the zone, and that of Unix time is UTC.

**Test.** `test_only_the_origin_of_counts_has_a_zone`.

**Cost.** None.

**What that missed.** xarray saves a wall clock's times as such counts too, so counts across a change
of the clocks are ambiguous. They are now refused: `test_counts_across_a_change_of_the_clocks_are_ambiguous`.
