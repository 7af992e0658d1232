# A relative residual hid a warm loop

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** an independent test of the fix for guards that were failed as warm.

**How it showed.** A warm loop that carried its residual, and tested `norm(r) / norm(x)`, gave a wrong slope.

**Cause.** A test made only of the sizes of all unknowns was taken for a limit on them.

**Fix.** A test that divides by something made from an unknown is no longer excused.

**Test.** `test_a_relative_residual_hides_no_warm_start`.

**Cost.** An idle guard that holds such a ratio below 1e-3 or less fails by name, and needs `stop_gradient` in its test.
