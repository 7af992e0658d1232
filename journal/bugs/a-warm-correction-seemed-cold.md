# A warm loop seemed cold if its state was a correction

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** an independent test of the solvers and slopes.

**How it showed.** The slope was -2.09 for -4. So it nearly was with a loose tolerance.

**Cause.** A start was warm if the unknown moved by under 1e-3 of itself, and a correction moves by all of itself.

**Fix.** A loop that improves one array is also warm if its first residual is within 30 tolerances. One cold call still excuses such calls, since a solve from zero has them while its forcing ramps up. A start that is further off leaves up to 3% of the correction, and of its slope.

**Test.** `test_a_correction_is_warm_if_its_residual_starts_small`.

**Cost.** One more sum for each call.
