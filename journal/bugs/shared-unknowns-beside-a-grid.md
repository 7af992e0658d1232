# `linear_solve` failed shared unknowns if its matrix exchanged a field

**Found by** an independent test of the solvers and slopes.

**How it showed.** Exact solvers for a Galerkin matrix failed on two ranks. Version 0.3.0 ran them.

**Cause.** Any use of a grid was taken to mean that the unknowns are divided, so each rank tested its copy with other noise.

**Fix.** If the matrix takes a collective, and all ranks have the same solution, they get the same noise.

**Test.** `test_ranks_may_share_the_unknowns_of_a_matrix_that_exchanges`.

**Cost.** Two more sums in the reverse of such a solve.
