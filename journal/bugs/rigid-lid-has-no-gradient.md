# A pressure projection ran forward, but its gradient failed

**How it showed.** A rigid-lid flow that used only differences of its pressure failed in reverse, with "did not converge". **Found by** a tester of ordinary models.

**Cause.** The matrix is singular, so a right side must add up to zero. The adjoint's is the divergence of a flow that has just been projected. Its sum is rounding, but far above 1e-12 of it.

**Fix.** If the matrix sends a level field to zero, the adjoint's right side loses its mean, provided that is below 1e-9 of its terms.

**What failed.** The first version took out any mean if the solver had no guess and no preconditioner, since its solutions then have none. Testers showed two wrong gradients from that: for a matrix that
is not symmetric, and for one whose null space moves with an input. That case was deleted.

**Limits.** A right side that is all rounding cannot be told from a tiny one that truly depends on the level: the solver sees only the cotangent, and is
linear in it. The job then fails, and says to take the mean out of the solution. So it does for several basins that are not joined, whose cells the solver does not know.

An input that would make the matrix regular has [a file of its own](leak-at-zero.md).

**Tests.** `python/tests/test_projection.py`.

**Cost.** One more product with the matrix and one more sum in each adjoint solve.

**Since then.** A singular matrix [is declared](../singular-matrices.md), and this fix is gone.
