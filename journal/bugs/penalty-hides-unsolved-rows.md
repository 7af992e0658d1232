# Penalty rows hid that the others were not solved

**How it showed.** With boundary values held by a penalty of 1e20, conjugate gradients stopped at once, and the misfit was over 99% wrong. With 1e12 it was off by 2e-5.
**Found by** a tester who read the solver.

**Cause.** The tolerance is relative to the norm of the right side, which the penalties fill.

**Fix.** After each start the residual is measured again, with each row divided by its size, as three vectors of noise show that. If it misses ten times the tolerance, the method
starts again and weighs the small rows more in its test for stopping. The noise is made of the last digits of the solution and the residual, so the iterations do not depend on the tiles.
Such noise can be level, so it never fails a job by itself: noise that is made of positions has the last word.

**What failed.** The first fix only failed the job, and excused a million times the tolerance. That [failed thin cells](thin-cells-fail-the-solve.md), so it came to excuse 1e-4.
A tester then showed a plate with a penalty of 1e8 whose misfit was 143 for 89: the error is the residual times the condition number. Its gradient is now within 1e-9.
Noise from the solution alone saw no rows at all after a level guess.

**Tests.** `test_small_rows_are_solved_as_well_as_large_ones` and those after it in `python/tests/test_solver.py`, and `test_a_penalty_does_not_hide_unsolved_rows`.

**Cost.** Each start applies the matrix three times more, and each iteration has one more product of arrays. A solve makes two more sums. The time was not measured.
