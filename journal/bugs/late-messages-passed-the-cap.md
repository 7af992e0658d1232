# Late messages pass `--disk`, and a job that they stalled was not told why

**How it shows.** A job with `--disk 0` put 309 MiB of late messages on disk. If those filled the disk, its status said only that the disk had no room, though it was empty again between attempts.

**Found by** a tester of clusters.

**What is fixed.** A disk that late messages fill is reported with their size, and with what to do. `a_job_whose_late_messages_fill_the_disk_is_told_so` in `runtime` has that.

## The cap, which was undone

Late messages were held to the cap. A job was thinned against it as against the free space, payloads made way, and a job that still had no room stopped with a refusal's status.
The runtime's tests and 620 random programs were run with every write of a late message made to fail, and only the tests of lateness that data decides did. A tester still broke it three ways within half an hour.

| Case | Cause |
|---|---|
| 100 KiB of late messages stopped a job with `--disk 64MiB`. | The planner fills a cap with the disk level. Emptying that level when the job is thinned mended this one. |
| A job that passed its cap started again for ever while any node was down. | A refusal during a run is taken for a lack of memory, which other machines may mend. |
| A constant delay line, in the budget that its refusal named and with `--disk 0`, stopped in some runs and not in others. | The room that is planned for messages is an estimate, and timing can pass it for a moment. The disk takes that up. |

The last made timing decide whether a planned job ends, which is worse than the disk that it takes. Thinning alone would have let timing decide its repeats in the same way.

## The stop

The messages of turns that are a window old have arrived whatever the timing. If those alone pass a rank's room, its lateness is unplanned. Only then does the cap apply, and the job stops
by name once a worker's late messages alone pass it. It is not thinned for the cap, which would pass its other limit. The second case above has since been mended by itself.

**Cost.** A job with unplanned lateness and too small a `--disk` ran before, and now stops. It finds out a few steps after it has passed the cap.

**Tests.** In `runtime`, `late_messages_that_pass_the_cap_on_the_disk_stop_the_job` and `planned_messages_that_timing_sends_to_disk_stop_no_job`.

## What is left

Two jobs with one program and one plan may differ only in a number that the state turns into a delay. One needs no disk, and the other more than there is. So no refusal can come first,
and the second must pass its budget, its cap or its limit on repeats, or stop. It repeats more while that helps.

Its result now warns if that passed `--max-recompute`. To stop it was tried, which only took the right gradient from the job of the expected failure. Another job may have filled the disk, and that must cost only time. A run that has resumed gives no
such warning, since it has to make its snapshots again in any case.

The plan may give all of the cap to snapshots and payloads, so with late messages a job can take twice the cap. To stop there is the first case above, which no larger cap would mend.
The result warns, and `late_messages_and_snapshots_keep_to_the_cap_together` is expected to fail. What timing alone sends to disk in a planned job is neither held to the cap nor reported.

When the disk itself is too small, the job is treated as any other that finds a disk full. With no checkpoint it fails after 30 minutes, and with one it goes on trying.
Failing that one too was weighed. A worker cannot tell a small disk from one that others have filled for a while, and no machine's fault may fail a job that has work to lose.
