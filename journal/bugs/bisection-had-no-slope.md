# A bisection had no slope, and nor had a solver that skipped its turns

**Found by** an independent test of solvers.

**How it showed.** Sixty bisections for a channel's depth gave a slope of 0. So did Newton's turns that `where` skipped once they had converged. Nothing was refused.

**Cause.** Only a loop's own test was asked whether it rests on the state.

**Fix.** [The rule](../slopes-of-loops.md#tests-within-a-turn) now covers any test that decides whether a turn leaves a number unchanged. It is asked before the compiler's passes, which write out the turns of a loop that stores its residuals.

**Tests.** `python/tests/test_loop_slopes.py`: the skipping cases of `test_a_loop_that_tests_its_state_needs_the_word`, and `test_so_does_one_whose_turns_have_no_slope`.

**Left open.** A step of zero is lost in `linalg.solve`, and a bisection whose widths come from `wrt` and the turn is the same program as an upwind choice (`test_so_does_every_solver`).

**Cost.** Sub-steps that hold dry cells still need `slopes="turns"`.
