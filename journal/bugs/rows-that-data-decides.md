# Rows that data decides outgrew the machine

**Seen.** A loop with `until` recorded 400 MiB, and held 1,730 MiB on a node that offered 256.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** No memory was held for rows that a plan cannot count, and their only limit was a fixed 2 GiB.

**Fix.** The job holds the memory to save the most that it could record, or all that its first machine has for
it. It stops once its rows pass the share that this memory can save. Refusing by the most would have refused
loops that are given a generous bound and stop early.

**Test.** `rows_that_data_decides_stop_at_what_the_machine_can_save` in `runtime`.

**Cost.** Such a job, or one with a streamed input's gradient, holds up to 14.5 GiB more of its first machine,
which other jobs cannot use meanwhile.

**What failed.** Each worker was held to the limit alone, so several on one machine could pass it together until the merge
stopped the job. Then each got a fixed share, by the most that its ranks could record. A tester of clusters showed that this stopped a job which 282d52d saved, if its data
had one rank of eight record, and named a size that it had not reached.

A node's workers now add to one count, in a file in memory that each of them maps. `test_the_workers_of_a_machine_share_its_room_for_rows_that_data_decides` and
`test_one_worker_may_take_the_room_for_rows_that_the_others_leave` hold it from both sides. It costs a node one descriptor for each job.
The fixed limit of 2.8 GiB on a worker's parts is deleted, since on that count it would have stopped jobs that the held memory can save.

## What is left

Such a job is stopped after it has started, and not refused first. No refusal can do that. One loop with `until` records 330 rows or 3,000 by a number that it compares with its state, and only the
first fits the machine. To tell them apart is to run them, and the same holds for a delay that data decides. So the larger one would have to be saved, by a merge that holds no more as the
rows grow and is planned with no bound on them. That was not built. `test_rows_that_outgrow_the_machine_are_refused_first_or_saved` is expected to fail.
