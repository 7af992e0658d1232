# A solver's result could not be changed in place

**Seen.** A step solved with `while_loop`, set a boundary value in the solution, and kept the old
level too. It was refused for holding a level twice. 282d52d ran it rightly.

**Found by.** A tester of the fix for [parts that lost their names](moved-parts-lost-their-names.md),
which had caused it.

**Cause.** A loop that takes no turn gives back its start, so every solution counted as a second
name for its first guess.

**Tried, and undone.** A refused model was traced again as if every `while_loop` took a turn, and the job checked that each did. Of about 4,400 random models,
116 that had been refused were then right. But a tester of that fix showed a wrong gradient. The first trace had rightly refused a step with a first-step flag
outside its state, and had already lowered the flag, so the second trace passed. Choosing the refusals to retry by their message still let one through.

**Still open.** The refusal stays, since it replaces a wrong answer, and starting from a copy avoids it. The test is `test_a_solution_may_be_changed_beside_its_start`
in `python/tests/test_state_moves.py`, which also has the flags.

A solver's result also still brings the careful trace. Each read follows all earlier copies, so 120
chained solves take about 4 s to trace, where they took 0.2 s. A model that asks for the result's
`type` is watched at every instruction, which took 7 s for a model of 0.05 s. The link could be left
out where no change in place is seen. That was not done, since a change that is taken back before
anything looks would then give a wrong answer again.

## Later attempts, all undone

| Built | Gained | Failed |
|---|---|---|
| Trace first as if each loop took a turn, with a check of that in the job. Trace again as now, and keep the first only if the second is refused. | Two of the three expected failures passed, and the first-step flags stayed refused. | The third failed in the job, for an unrelated loop that took no turn. Three refusals at once were left to the job. A model that draws one random number got the second draw, and a misfit of -0.198 for 0.189. |
| Watch a model that asks for `type` at each line, and not at each instruction. | It took 1.2 s for 4.3 s. | A change that is read and taken back within one line gave 3 for 6. |
| Put a `type` that hides the subclasses into the model's module, during the careful trace. | It took 0.13 s, and the tests of state passed. | It writes into the user's module, where other threads see it, and does not reach helpers in other modules. That is too much risk for speed alone. |

The work found [a wrong answer behind such a test](changes-behind-a-test-of-type.md).
