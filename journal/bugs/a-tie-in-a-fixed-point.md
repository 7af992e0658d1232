# A tie in a fixed point's update loses its curvature

This is open.

**Found by** an independent review of a fix to `hvp`. Version 0.3.0 gives the same numbers.

**How it showed.** With `x = abs(u) + x / 2` solved by `fixed_point`, and a misfit of `x**2`, `hvp` at `u = 0` is 0, for 8. It is right at `u = 1e-9`, and if `abs(u)` is computed before the call.

**Cause.** This is from reading alone. `fixed_point` in `tangent/solvers.rs` takes its values from the original loop. So the gradient has the mean slope at the tie, while the tangent takes the direction's side.

**Fix.** None has been tried, so there is no cost and no wrong guess.

**Test.** `test_a_tie_may_lie_in_the_update_of_a_fixed_point`, which is expected to fail.
