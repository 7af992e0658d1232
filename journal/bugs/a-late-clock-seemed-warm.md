# Substeps on a clock that starts late were failed as a warm iteration

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** an independent test of the core. Version 0.3.0 was right.

**How it showed.** `while abs(end - t) > 1e-6` failed a gradient if `t` began at 86,400.

**Cause.** Substeps were known only by a time that grew by 1e-3 of itself.

**Fix.** A loop whose last step is cut to land on the end that it tests is no iteration. Excusing any call that ends far below its tolerance was rejected, since a warm solve can do so too.

**Test.** "a clock that starts late" in `test_other_loops_keep_their_slopes`.

**Cost.** None.

**Left open.** `hvp` can still fail by name. Its tangent writes `abs` and `minimum` anew to break their ties, so the reverse pass sees no clock. `test_a_clock_that_starts_late_has_a_curvature` is expected to fail.

**Tried and undone.** The tangent hid the test of a loop that the gradient knows for a clock, and that test passed. An independent review then got 0 for 16, with no warning, from an iteration that [passes for a clock](a-limited-step-passes-for-a-clock.md) and starts at its answer. That had failed by name.
