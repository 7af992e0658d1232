# A pressure projection ran forward, but its gradient failed

**How it showed.** A rigid-lid flow that used only differences of its pressure failed in reverse, with "did not converge". **Found by** a tester of ordinary models.

**Cause.** The matrix is singular, so a right side must add up to zero. The adjoint's is the divergence of a flow that has just been projected. Its sum is rounding, but far above 1e-12 of it.

**Fix.** If the matrix sends a level field to zero, the adjoint's right side loses its mean, provided that is below 1e-9 of its terms.

**What failed.** The first version took out any mean if the solver had no guess and no preconditioner, since its solutions then have none. Testers showed two wrong gradients from that: for a matrix that
is not symmetric, and for one whose null space moves with an input. That case was deleted.

**Limits.** A right side that is all rounding cannot be told from a tiny one that truly depends on the level: the solver sees only the cotangent, and is
linear in it. The job then fails, and says to take the mean out of the solution. So it does for several basins that are not joined, whose cells the solver does not know.

**Left open.** An input that would make the matrix regular, as `leak` does in `L + leak * area` at 0, gets a wrong slope, as at 282d52d. **Found by** a tester of this fix. For any other leak the level is
`-(1 . dA x) / (1 . dA 1)`, which is not linear in the change `dA`, so no gradient can hold it for all inputs at once. Failing the job needs `dA 1` to be known, and a rule cannot see that. We tried a NaN as the cotangent of
the level's image. It failed the leak, and passed a ring that is written in differences. But it failed two right matrices: one whose diagonal is the sum of its neighbours, and one with a closed face beside a halo of zeros.
Nothing in a solve tells the first from a leak. `d * p - k * left - k * right` has the same trace and numbers whether `d` is `2 * k` or `2 * k + leak`, and the two differ only once their cotangents have reached the inputs.
That needs a second reverse pass for each singular solve, so this stays a known issue.

**Tests.** `python/tests/test_projection.py`.

**Cost.** One more product with the matrix and one more sum in each adjoint solve.
