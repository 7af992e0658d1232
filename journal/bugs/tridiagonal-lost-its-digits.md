# A tridiagonal solve lost its digits

**Found by** an independent test of solvers.

**How it showed.** A standing wave, with a condition number of 65, had a slope of 409 for 2,166. Its third leading minor is zero to rounding.

**Cause.** The solve does not pivot, and nothing looked at its pivots.

**Fix.** Elimination is as accurate as its factors are small, and they grow only through `c = upper / pivot`. A column in which that reaches 2^20 is NaN throughout, and the job fails with the line and the cause. The transposed solve has the same pivots and the same products, so it needs no test.

**Options.** A `check` of dominance would refuse the many waves that need no pivots, and would fail cells on land and in halos, where a NaN is masked as any other. A check of the residual costs a product, and says nothing of the transpose. Pivoting would leave the vector lanes.

**Tests.** `python/tests/test_pivots.py`. The random kernels hold the guard to the interpreter's bits.

**Cost.** A multiplication and a multiply-add for each cell of a matrix, beside the wait for its division. A matrix whose *columns* differ in scale by a million may be refused though it needs no pivots. Its rows may differ by any factor.
