# The tide and the gauges kept two clocks

**Seen.** With `zone`, a `start` of 00:00 was two hours before a tide that began at 00:00 UTC, and
the misfit was 149 for 606.

**Cause.** The coastal model checked the spacing of the tide's dates, and not the first.

**Fix.** The tide's first date must be the gauges' `start`, to within a step, in the tide's
calendar. Records by row and column must begin with it too.

**Test.** `python/tests/test_coastal_clocks.py`.

**Cost.** None. An `.npz` has no dates to check.

**Found by.** The review of 282d52d that listed the known bugs.
