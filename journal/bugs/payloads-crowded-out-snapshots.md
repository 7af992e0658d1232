# Snapshots found no room on a disk that was not full

**Seen.** A job with snapshots on disk repeated 28,944 of its 4,000 steps, against a limit of 8,000, with no
recovery and no full disk.

**Found by.** The check of the promises, with seed 7001, in the review of 282d52d that listed the known bugs.

**Cause.** Snapshots stopped at the last 512 MiB of a disk, which is just where other jobs' payloads stop.
With 500 MiB free on either of its two machines, the job repeated exactly 28,944 steps again, where it
otherwise repeated 7,866. What had filled the disk in the first run was not recorded.

**Fix.** Snapshots go on to the last 320 MiB, and no longer stop because others have taken half of what was
free.

**Test.** `snapshots_go_on_where_other_jobs_payloads_have_taken_all_that_they_may` in `runtime`.

**Cost.** The store may have 192 MiB less room for a while. A machine with less room than the job's snapshots
need still costs it repeats.
