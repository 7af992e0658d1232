# A tie in a fixed point's update loses its curvature

**Found by** an independent review of a fix to `hvp`. Version 0.3.0 gives the same numbers.

**How it showed.** With `x = abs(u) + x / 2` solved by `fixed_point`, and a misfit of `x**2`, `hvp` at `u = 0` is 0, for 8. It is right at `u = 1e-9`, and if `abs(u)` is computed before the call.

**Cause.** `fixed_point` in `tangent/solvers.rs` took its values from the original loop. So the gradient had the mean slope at the tie, while the tangent took the direction's side.

**Fix.** The tangent's equation is solved first. The update is then restated with its ties broken by that tangent, so a tie in the solution itself takes its side too.

**Cost.** In a model with ties, `hvp` works out one more turn of the tangent. That was not timed.

**Test.** `test_a_tie_may_lie_in_the_update_of_a_fixed_point` and `test_a_tie_may_lie_in_the_solution_of_a_fixed_point`.
