# A tridiagonal solve lost its digits

**Found by** an independent test of solvers.

**How it showed.** A standing wave, with a condition number of 65, had a slope of 409 for 2,166. Its third leading minor is zero to rounding.

**Cause.** The solve does not pivot, and nothing looked at its pivots.

**Fix.** Elimination is as accurate as its pivots are small beside their rows. A column with a pivot of 2^24 times its row's diagonal and lower band is NaN throughout, and the job fails with the line and the cause. The transposed solve has the same pivots, so it needs no test.

**A wrong guess.** The first guard tested only `upper / pivot`, in two operations. An independent test of the fix showed that this is also large in mixing of contents beside a layer of 1e-7, which needs no pivots. The row's test passes every matrix that is dominant by rows or by columns.

**Options.** A `check` of dominance would refuse the many waves that need no pivots, and would fail cells on land and in halos, where a NaN is masked as any other. A check of the residual costs a product, and says nothing of the transpose. Pivoting would leave the vector lanes.

**Tests.** `python/tests/test_pivots.py`. The random kernels hold the guard to the interpreter's bits.

**Cost.** Six operations for each cell of a matrix, beside the wait for its division.

**Left open.** The signal is a NaN, so `where(x > 0, x, 0)` turns it into a zero, as it would any other. Version 0.5.0 gave up to eight right digits at that bound, so for such a model a rough answer has become a wrong one. A true failure needs a second output of the solve, which every pass and the lift would have to know.

The guard holds for any scaling of rows, but not of columns. If one unknown is in units that are 1e9 times the others', a large lower band hides that the diagonal was rounded away, and the numbers are finite and wrong. An independent test of the fix found that. Leaving the band out of the test would fail the thin layers again.
