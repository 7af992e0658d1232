# Sweeps as a preconditioner kept an adjoint from converging beside walls

**Found by** an independent test of the solvers. Version 0.3.0 was right.

**How it showed.** With four Jacobi sweeps as its preconditioner, a gradient through `conjugate_gradient` did not converge.

**Cause.** An adjoint has a residual in the walls' rows. The sweeps spread it inwards and nothing outwards, so they were not symmetric. [The earlier fix](walls-broke-a-masked-preconditioner.md) covered only walls that were left out.

**Fix.** A preconditioner gets zeros in those rows, and they are solved by their diagonal.

**Test.** `test_or_it_may_spread_them_inwards`.

**Cost.** One more selection in each iteration.
