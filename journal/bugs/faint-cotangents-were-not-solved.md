# `linear_solve` passed a transposed solver that was wrong in faint unknowns

**Found by** an independent test of the checks of solvers.

**How it showed.** With two of four unknowns in a unit of 1e9, a solver that gave half of their adjoint passed, and the slope was 1.5 for 2.

**Cause.** The residual was held against the norm of the whole right side.

**Fix.** One more probe weighs each faint unknown by its own terms. Failing that cannot fail the job, since sound sweeps leave the far tails of an adjoint just as rough. So the solver is then run on a right side that lies on those unknowns alone, and must solve that. A matrix that leaves the level free is spared, as its transpose has no solution for most right sides.

A solver that stops by the norm of its own residual passes that trial, so its faint unknowns are only as good as its tolerance.

**Test.** `test_a_large_cotangent_hides_no_unsolved_one` and the one after it.

**Cost.** Three more products in each reverse solve, and a second solve where an adjoint has rough tails. That was not timed.
