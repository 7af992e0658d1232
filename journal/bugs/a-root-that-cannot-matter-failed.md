# A root that could not matter failed the gradient

**Found by** an independent test of ordinary models.

**How it showed.** `maximum(sqrt(h), 0.3)`, `sqrt(g * h).max()` and `wet * sqrt(h)` failed at a dry cell. Version 0.4.0 took them.

**Cause.** Only `where` and slices were taken to discard a root.

**Fix.** So does an extreme that is strictly beyond it, and a factor of zero that does not move with `wrt`. Either leaves the result constant near the point, so no slope can hide there. A tie does not, and nor does a zero that moves. Such points still count as kinks.

**Tests.** `test_a_root_that_cannot_matter_fails_no_gradient`, and `test_one_that_ties_or_meets_a_moving_zero_fails_it` for the other side. The case of a mask left `test_a_root_of_zero_that_moves_fails_wherever_it_goes`.

**Left open.** A sum that outweighs the root, as in `(h + h * h) * sqrt(h)`, and an extreme over ranks that passes over a whole dry tile. A tangent sees a mask only if it is the root's own factor.
