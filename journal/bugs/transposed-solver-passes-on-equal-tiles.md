# A rough transposed solver passed on four ranks

**Found by** an independent test of the fixes to the solvers.

**How it showed.** Two sweeps were refused on one rank, and gave a gradient 70% off on four.

**Cause.** The test's noise was the same on every rank, so a residual that changed sign between tiles cancelled.

**Fix.** The noise differs by rank, unless the matrix takes a collective and nothing from a grid, in which case all ranks may hold the same unknowns.

**Test.** `test_a_residual_that_cancels_between_equal_tiles_is_seen` in `python/tests/test_checked_solves.py`.

**Cost.** One scan in each adjoint solve.

**Left at first.** The transposed residual was held against the whole right side, so it could be
large in unknowns whose cotangents are a millionth of the others. A measure for each unknown needs
the transpose itself, which the tracer does not have. [A later
fix](faint-cotangents-were-not-solved.md) tries the solver on those unknowns alone.
