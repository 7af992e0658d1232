# The NaN of a wall spread through an earlier step

**Found by** an independent test of the fixes to the solvers.

**How it showed.** Implicit diffusion between walls failed in a time loop. Version 0.3.0 had its gradient.

**Cause.** The NaN that marks an unsolved wall was part of the next right side, and the model's solver spread it.

**Fix.** It is taken out before the solver runs, and put back after.

**Test.** `test_walls_that_a_solver_leaves_out_spoil_no_earlier_step` in `python/tests/test_checked_solves.py`.

**Cost.** Two masks. That was not timed.
