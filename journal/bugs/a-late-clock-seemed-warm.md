# Substeps on a clock that starts late were failed as a warm iteration

**Found by** an independent test of the core. Version 0.3.0 was right.

**How it showed.** `while abs(end - t) > 1e-6` failed a gradient if `t` began at 86,400.

**Cause.** Substeps were known only by a time that grew by 1e-3 of itself.

**Fix.** A loop whose last step is cut to land on the end that it tests is no iteration. Excusing any call that ends far below its tolerance was rejected, since a warm solve can do so too.

**Test.** "a clock that starts late" in `test_other_loops_keep_their_slopes`.

**Cost.** None.

**`hvp` still failed.** Its tangent writes `abs` and `minimum` anew to break their ties, so the reverse pass saw no clock, and took a test of a tangent's size for the tolerance. The tangent now hides the test of a loop that the gradient knows for a clock. Such a loop that takes no turn then counts no kink in `hvp`. The test is `test_a_clock_that_starts_late_has_a_curvature`.
