# What a matrix recorded had a wrong slope

**Found by** an independent test of solvers and products.

**How it showed.** A flux that `apply` recorded or added to the misfit had a slope of 0.5 for 0.25.

**Cause.** `linear_solve` applied the matrix to a solution with no derivative, outside any custom function.

**Fix.** The tests of its solvers apply the matrix inside one, where such results are refused, as for the other solvers.

**Test.** `test_a_matrix_may_give_no_results` in `python/tests/test_checked_solves.py`.

**Cost.** Such a model must record the flux after the solve.
