# A solver was refused a non-blocking sum that it waited for

**Found by** the test of `fixed_point`, which took it for a limit.

**How it showed.** An update with `comm.isum(x).wait()` was refused, as if the sum were finished outside the solver.

**Cause.** Non-blocking sums of one size share a context, and the update is traced both inside the solver and outside it. Any finish outside was taken for that of any start inside.

**Fix.** That is assumed only if some sum of the context is left open or overlaps another. All others are finished in the block that starts them.

**Evidence.** Four models of nine steps, on one and three ranks, have the gradient, the tangent and the curvature that they have with `comm.sum`, to ten digits.

**Cost.** None.

**Test.** `test_an_update_may_make_a_non_blocking_sum`.

**Left open.** A model whose sums overlap is still refused, since the record answers each only once. `test_but_not_while_another_is_open` checks that.
