# Some refusals waited for the job's turn

**Seen.** A budget that was too small only with `--ranks-per-process` was accepted behind a long job. So
was any job that took over 12 s to plan, or missed by less than a rank on each machine.

**Who found it.** An independent test of long jobs, and the review that listed the known bugs.

**Cause.** The screening had its own copy of the lead's rules, without the job's layout or the room for
whole ranks. After 12 s it was dropped, with all that it had compiled.

**Fix.** Both [ask one function](../one-rule-for-memory.md). A slow screening goes on while the job is
queued, and fails it unless its settings have changed since. Holding the client for longer would have let
one user's large programs keep others from submitting.

**Test.** `test_blocks_wait_for_the_one_machine_that_suits_their_budget`, and the scenes `slow screening`
and `unequal memories`.

**Cost.** The log has a new command. If the screening's node dies, the refusal still comes at the job's turn.
