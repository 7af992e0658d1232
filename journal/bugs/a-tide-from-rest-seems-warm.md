# A tide from rest is failed as a warm start

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** an independent test of the fix for cold calls that excused warm ones.

**How it showed.** Newton's method from a resting level of 1, under a forcing `k * sin(t)`, fails and names `fixed_point`. Version 0.3.0 gave the right gradient.

**Cause.** The first call starts at its answer and takes no turn. Its forcing has no slope yet, so nothing is lost, but only reversing a turn that was never taken could show that.

**Fix.** There is none yet. Undoing the rule was rejected, since the same start under a forcing that has a slope would again give a wrong gradient in silence.

**Test.** `test_a_tide_may_start_from_a_resting_level` is expected to fail.

Taking that turn [was tried, and undone](../a-turn-on-trial.md).

**Cost.** No fix is in place, so none has been paid.

**Convection was tried too.** A magnitude times a comparison, as in `(d > 0) * abs(d)`, was taken for a clipped value, which is no residual. That passed `test_convection_leaves_stable_layers_alone`. But a warm solver with that test then gave a slope of -3.21 for -4, where it had failed by name. So it was undone.
