# A made-up tangent spoilt a Hessian

**Found by** an independent test of solvers and products.

**How it showed.** `hvp` of a 16-norm of speeds near 1e-3 was ten thousand times too large if one of them was zero.

**Cause.** A power of zero got a tangent of 1e-40 to break later ties, and the true tangents beside it were 1e-44.

**Fix.** That leaning is now a value of its own. It follows the tangents' rules, and only decides ties and fails roots. Through a message, a loop or a branch it passes as a subnormal mark in a tangent of zero, which is less than underflow may take. A smaller constant was considered, but some higher power would reach any.

**Test.** `test_a_high_power_of_zero_adds_no_curvature` and `test_a_zero_that_moves_slowly_is_known_for_one_further_on` in `python/tests/test_slopes_at_zero.py`.

**Cost.** An `hvp` of a model with kinks works out a second tangent, which has no adjoint and no state. That was not timed.

**Since 0.5.0** nothing follows a zero that moves too slowly for a tangent. A tie that the tangent leaves [has the gradient's convention](../roots-and-ties.md#ties).
