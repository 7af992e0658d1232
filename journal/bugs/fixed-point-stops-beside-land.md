# A fill value ended a fixed point after one turn

**Found by** an independent test of solvers and products.

**How it showed.** With 1e20 in one cell of land the misfit was 23% off. NaN there failed the job.

**Cause.** One large cell that had converged excused all the others.

**Fix.** [Each element is judged](../judging-convergence.md) by what is left of its way, and what is not finite on a grid's land is left out.

**Test.** `test_land_changes_no_fixed_point` in `python/tests/test_checked_solves.py`.

**Cost.** See [the design](../judging-convergence.md).
