# Substeps on a clock that starts late were failed as a warm iteration

**Found by** an independent test of the core. Version 0.3.0 was right.

**How it showed.** `while abs(end - t) > 1e-6` failed a gradient if `t` began at 86,400.

**Cause.** Substeps were known only by a time that grew by 1e-3 of itself.

**Fix.** A loop whose last step is cut to land on the end that it tests is no iteration. Excusing any call that ends far below its tolerance was rejected, since a warm solve can do so too.

**Test.** "a clock that starts late" in `test_other_loops_keep_their_slopes`.

**Cost.** None.

**Left open.** `hvp` can still fail by name. `test_a_clock_that_starts_late_has_a_curvature` is expected to fail.
