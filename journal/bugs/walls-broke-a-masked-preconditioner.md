# Walls broke a preconditioner that leaves them out

**Found by** an independent test of the fix for walls with values.

**How it showed.** A gradient that version 0.3.0 got right failed with "did not converge".

**Cause.** The walls' rows now have residuals of their own, which a preconditioner that is zero there never reduces.

**Fix.** Where it gives zero on a wall, the row is divided by its diagonal. Doing so on all walls was rejected, since it would change the scaling of other preconditioners.

**Test.** `test_a_preconditioner_may_leave_the_walls_out`.

**Cost.** A few more array operations in each iteration. That was not timed.
