# A job was refused while its only large machine was away

**Seen.** A running job failed as "refused" instead of waiting for the only machine with its memory. That happened if the machine came back just while a retry was planned.
It also happened at once if the machine was drained, or was stopped by SIGTERM.

**Found by** the checker of the promises, in the `memory` scene of `keeping.py`. The lead found the drain and the SIGTERM while reading for the cause.

**Cause.** The job's first node asked whether any machine was down at the time of the refusal. The machines had been chosen earlier, and one that is leaving or drained is not down.

**Fix.** The leader decides it as it places the job (`misses_a_machine`), and the job's node only reads that. Any machine that was not on offer counts.
A drained one counts only for a job that has run, and that the others are too small for, since a drain may be for good.

**What was rejected.** Retrying whenever the members have changed leaves a gap between the decision and its commit. Counting every drained machine would retry for ever a job whose rows outgrow any machine.

**What failed.** A tester of the fix showed that such a job was retried for ever all the same, if the machines' memories differed. Its guess of what the rows need
passed what the machines in service have, and is now held to that (`test_a_drain_keeps_no_job_whose_rows_outgrow_every_machine`).

**Test.** `test_a_job_waits_for_the_only_machine_that_has_its_memory`, whose stopped and drained cases failed before. The race is covered by
`a_lack_of_memory_is_not_final_for_a_job_that_was_placed_without_a_machine`.

**Cost.** Such a job waits until the drain is undone or it is cancelled. No format changed.
