# `linear_solve` believed any solver

**Found by** an independent test of solvers and products.

**How it showed.** A solver that started from the last answer had a right gradient, and products that were 35 to 52% off. One with too few sweeps gave a wrong misfit.

**Cause.** The residual was worked out and never looked at.

**Fix.** The solver's block ends with a test of the residual, plain and with each row divided by its size, and a tangent copies that block. The transposed solver is held to `x . A v = b . v` for two noises. If it has left out only rows that fix a value, those get NaN, so that the job fails only if the gradient needs them. The call has no communicator, so the norms are taken over those that its functions use.

**Test.** `test_a_warm_start_gives_no_wrong_tangent` and its neighbours in `python/tests/test_checked_solves.py`.

**Cost.** Six more products of the matrix in each solve, and a few sums. That was not timed. A solver that reaches less than 1e-6 must say so.
