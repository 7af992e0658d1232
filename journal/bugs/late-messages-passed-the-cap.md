# Late messages passed `--disk`, and a job that they stalled was not told why

**How it showed.** A job with `--disk 0` put 309 MiB of late messages on disk. If those filled the disk, its status said only that the disk had no room, though it was empty again between attempts.

**Found by** a tester of clusters. The manual had been made to excuse the first part.

**Cause.** The room for late messages knew only the disk's free space.

**Fix.** A worker's late messages may take all of its cap. The job is thinned against what its disk level leaves of that as it is against the free space, and stops with a refusal's status if even that is not enough.
Kept payloads get what the late messages leave, and are given up if those need more. A disk that they fill is reported with their size, and with what to do.

**Tests.** `late_messages_keep_to_the_cap_on_the_disk`, `kept_payloads_leave_late_messages_their_part_of_the_cap` and `a_job_whose_late_messages_fill_the_disk_is_told_so` in `runtime`.
A hard cap must not stop a model whose messages were planned for. So the runtime's tests and 620 random programs were run once with every write of a late message made to fail. Only the tests of lateness that data decides did.

**What failed.** At first late messages could have only what the disk level left. The planner fills a cap, so a tester had 100 KiB of them stop a job with 64 MiB. Thinning now empties the disk level and shares the cap
out afresh, and a disk level gives way as payloads do. That job repeats 3.7 times a step, for a limit of 2. `a_disk_level_that_fills_the_cap_makes_room_for_late_messages` has the case.

**Cost.** A job with a small `--disk` and such lateness now repeats more, or stops. Snapshots or payloads that are given up after the first pass cost a return to the last checkpoint.
A worker looks at that now and then, so the two can pass the cap together for a moment.

## What is left

Two jobs with one program and one plan may differ only in a number that the state turns into a delay. One needs no disk, and the other more than there is. So no refusal can come first,
and the second must pass its budget, its cap or its limit on repeats, or stop. It repeats more while that helps.

When the disk itself is too small, the job is treated as any other that finds a disk full. With no checkpoint it fails after 30 minutes, and with one it goes on trying.
Failing that one too was weighed. A worker cannot tell a small disk from one that others have filled for a while, and no machine's fault may fail a job that has work to lose.
