# A root that could not matter failed the gradient

**Found by** an independent test of ordinary models.

**How it showed.** `maximum(sqrt(h), 0.3)`, `sqrt(g * h).max()` and `wet * sqrt(h)` failed at a dry cell. Version 0.4.0 took them.

**Cause.** Only `where` and slices were taken to discard a root.

**Fix.** So does an extreme that is strictly beyond it, and a factor of zero that does not move with `wrt`. Either leaves the result constant near the point, so no slope can hide there. A tie does not, and nor does a zero that moves. Such points still count as kinks.

**Tests.** `test_a_root_that_cannot_matter_fails_no_gradient`, and `test_one_that_ties_or_meets_a_moving_zero_fails_it` for the other side.

**A wrong guess.** Any factor with no derivative was first taken to stay zero. An independent test of the fix showed that `((h != 0) * cbrt(h))**3` then had a slope of 0. A test that is at its tie now discards nothing.

**Also.** A root that does not change with time was hoisted out of a branch that never ran, and failed the gradient. An independent test of the core found that. Such a root now stays in its branch (`test_a_branch_that_is_not_taken_keeps_its_root`).

**Left open.** A sum that outweighs the root, as in `(h + h * h) * sqrt(h)`, and an extreme over ranks that passes over a whole dry tile. A tangent sees a mask only if it is the root's own factor, and is not made from `wrt`.
