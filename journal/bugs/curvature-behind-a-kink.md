# Curvature behind a kink

**The problem.** `hvp` of `abs(r)**2`, `norm(r)**2` or `hypot(u, v)**2` was 0 at `r = 0`, and not 2. A kink has the mean of its two slopes, and a Hessian multiplies slopes.
Such points are common, since a prior's residuals are all zero at the first guess.

| Option | Outcome |
|---|---|
| Refuse at every kink | Not built. A sea that starts at rest would have no product. |
| Give each kink a fixed side | Not built. `abs(r) * abs(-r)` would have -2. |
| Move every zero a little along the direction | Not built. Infinities would become huge numbers, and `2 / (1 / x**2 + 1)` would silently lose its digits. |
| Give a root the size of its argument's change | Not built. That needs a second tangent through all messages and states, which doubles the job. |
| **Let tangents break ties, undo the square of a root, and refuse any other root of a zero that moves** | Chosen. |

Where the misfit is smooth, every piece that meets at the point has its Hessian, so the piece that the direction leads into serves. At a true kink there is no Hessian, and the product is
one-sided and not linear. So every tie now counts as a kink.

The first guess was that a tie of tangents could be left to the mean. But `maximum(r * r, 0)` then has half its curvature, and nothing tells `sqrt(r**4)` from a sea at rest.
So a product, a power or a cosine that is level gets the tangent that it has 1e-40 further on. That travels through sums and messages like any other. A root makes it infinite, and the job fails by that line,
unless a mask or a zero that stays still discards it. A program with no kink is written as before, and the coastal model is one, since its roots have a number added.

**Left open.** A tangent that cancels, as that of `exp(x) - 1 - x` does at 0, shows no side. Such a kink keeps the gradient's convention, and is counted.

**Since 0.5.0** nothing follows a zero that moves too slowly for a tangent. A tie that the tangent leaves [has the gradient's convention](../roots-and-ties.md#ties).
