# A limiter at rest had no curvature

**Found by** an independent test of solvers and products.

**How it showed.** `hvp` of `(sign(x) * abs(x))**2` was 0 at 0, and is 2 on both sides.

**Cause.** `abs` took the direction's side, and `sign` stayed 0.

**Fix.** What follows from a sign is also worked out on the direction's side, for twelve operations. A product takes that factor where its other one is zero. Giving the sign itself its side was rejected, since that changes the run wherever it is added, as in dry friction.

**Test.** `test_a_sign_takes_the_side_of_the_direction` and `test_a_sign_that_is_added_keeps_its_value` in `python/tests/test_slopes_at_zero.py`.

**Cost.** Those operations, in `hvp` alone. That was not timed.
