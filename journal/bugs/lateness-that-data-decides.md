# A job stopped for late messages though a schedule had room for them

**How it showed.** A delay line whose length an input gave was accepted, and then stopped for memory, in a budget that the same line
of a fixed length ran in. So did a line of fields that was first filled with short messages, if its waits named no tag. With snapshots on
disk the job ran, but states outgrew their slots, so it repeated more than `--max-recompute` allows.

**Found by** the review of 282d52d that listed the known bugs. A developer found the slots while fixing it.

**Cause.** The plan gave snapshots all the room that the program did not show a need for, and the stop counted as the model's failure.

**First fix.** The stop became a setback, and the job was [planned again](../late-messages.md#planning-again-which-was-undone). A tester of clusters showed that the
same line then outgrew its plan again as cotangents, 40% into a reverse pass, and lost all its checkpoints. The steps of the earlier attempts counted against no `--max-recompute`.
A job for which no schedule had room still stopped after it had started. Waits for any source or tag take the oldest message, so the plan has since followed them in order.

**Fix.** Messages that find no room [wait on disk](../late-messages.md#waiting-on-disk), and planning again is deleted.

**Tests.** In `runtime/tests/runtime/backlog.rs`, `a_delay_that_data_decides_runs_in_any_budget_that_is_accepted` and its neighbours, which replace three that were expected to fail.
The random scripts in `comm` also run with little or no memory for messages, and each random program with none, through crashes too.
`a_late_message_that_its_disk_fails_is_the_machines_fault` spoils one read or write at a time. The simulation has the scene `late mail`.

**Cost.** Such a job writes and reads its late messages, and needs a sound disk with room for them whatever `--disk` says. A durable checkpoint holds them all. A model that never
receives what it sends is stopped later than it was. The ledger's format changed.

**What failed.** A mailbox first had room only for the messages in flight, so delay lines that were planned for went to disk too. A trace of every spill showed that. With the room for the
backlog added, none of 300 random programs and none of the planned lines wrote a message.

**What is left.** A job that passes the bound on waiting messages still stops after it has started, and has a test that is expected to fail. No refusal can foresee that,
and with no bound a leak would fill the disks. A burst that is larger than a rank's room for messages can take that room twice for a moment, in the mailbox and in the rank. The index of the pages
is outside the budget. Bursts make a worker give up that block of its kept payloads.
