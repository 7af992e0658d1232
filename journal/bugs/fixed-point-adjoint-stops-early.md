# A fixed point's gradient was exactly zero

**Found by** an independent test of solvers and products.

**How it showed.** One array held cells and grams of chlorophyll. The misfit was right and its gradient was 0.

**Cause.** The adjoint's series ended at the first term whose sum of magnitudes was small. The second term was 1e-12 of the first, and carried the whole gradient.

**Fix.** [Each element is judged](../judging-convergence.md) by what is left of its way.

**Test.** `test_a_small_term_may_carry_the_whole_gradient` in `python/tests/test_checked_solves.py`, and `test_solvers_at_any_scale.py`.

**Cost.** See [the design](../judging-convergence.md).
