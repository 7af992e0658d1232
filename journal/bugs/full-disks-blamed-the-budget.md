# Full disks were reported as too small a budget

**Seen.** While every disk was full, a job that needs disk for its snapshots was twice refused at once, for its memory budget.

**Who found it.** The [check of the promises](../evidence.md), seed 51003.

**Cause.** A plan leaves the last 512 MiB of a disk alone, but the worker put a refusal down to the disk only below 16 MiB, and by a later reading than the plan's.
The first try at repeating it used disks that were filled, which is the one case that did not blame the budget. Empty disks of 64 MiB show it at once.

**Fix.** The disks are blamed if the plan's own figure left no room on them, and the job would fit with room. The node that takes the submission passes that on, so the client
goes on offering the job. With only the first half, the job was queued, to wait for room that might never come.

**Test.** `test_a_job_whose_snapshots_have_no_room_is_refused_for_the_disks`.

**Cost.** Disks that have some room beyond those 512 MiB, but too little, still give a refusal that names the budget which would do with them.
