# A solver's result could not be changed in place

**Seen.** A step solved with `while_loop`, set a boundary value in the solution, and kept the old
level too. It was refused for holding a level twice. 282d52d ran it rightly.

**Found by.** A tester of the fix for [parts that lost their names](moved-parts-lost-their-names.md),
which had caused it.

**Cause.** A loop that takes no turn gives back its start, so every solution counted as a second
name for its first guess.

**Fix.** `tracing/solvers.py` traces a refused model again as if every `while_loop` took a turn, and
the job checks that each does. Then it tries each loop without the check, so that one which may
harmlessly take no turn still can. A model that was accepted is traced as before.

**Test.** `test_parts_that_are_never_one_may_be_changed` and
`test_no_turn_fails_the_job_if_a_change_would_reach_the_start` in `python/tests/test_state_moves.py`.

**Cost.** Such a model is traced again, and once more for each `while_loop` if it has several. If
the loop does take no turn, the job fails where the model used to be refused.

**Still open.** Loops are told apart by the code of their bodies, so all calls of one solver get the
check if one needs it. To try each call would take a trace for each. Of about 4,400 random models, 32
that were right before the link take no turn and fail, and 23 are still refused.

A solver's result also still brings the careful trace. Each read follows all earlier copies, so 120
chained solves take about 4 s to trace, where they took 0.2 s. A model that asks for the result's
`type` is watched at every instruction, which took 7 s for a model of 0.05 s. The link could be left
out where no change in place is seen. That was not done, since a change that is taken back before
anything looks would then give a wrong answer again.
