# A root of zero lost its slope if it was squared elsewhere

**Found by** the fix of [squares within one block](roots-at-zero-lose-their-slope.md).

**How it showed.** `sqrt(h)` that passed through the state, a branch or a halo, and was then squared, had a slope of 0 for 1.

**Cause.** The square gives no cotangent at zero, and could not see the root.

**Fix.** A search over all ranks finds what may have a root's infinite slope. Those values get a third cotangent, that of the square of their change, which counts only at a root of zero. It gives the true slope through moves and weights, and fails the job where several roots were added up. A message holds it in cells that are zero and have no other cotangent.

| Rejected | Why |
|---|---|
| Fail where a root of zero leaves its block | It fails every wave speed that is exchanged beside land. |
| Give NaN to the zero at the square | It fails every sea at rest, and every exact fit. |
| Give it a tiny cotangent | That stays in gradients which should be exactly zero. |

**Test.** `test_the_square_of_a_far_root_has_its_slope_at_zero` and the three after it.

**Cost.** The ways from an unguarded root to a later square are reversed twice, and a state on them has two cotangents. That was not timed.

[Solvers, sums and higher powers](roots-behind-solvers-and-sums.md) came later.

**Cost, as `plan` estimates it.** The reverse pass of a model with twelve unguarded roots in each step went from 8.3 forward runs to 11.2, and it now has the careful adjoint from the start. With guarded roots it stays at 4.5, and the coastal model stays at 4.1. The test of second starts therefore guards its root, which changes none of its numbers.

**Since 0.5.0** this mechanism is gone, with its tests. [A root of a zero that moves fails by its line](../roots-and-ties.md), unless it is discarded or is part of a power.
