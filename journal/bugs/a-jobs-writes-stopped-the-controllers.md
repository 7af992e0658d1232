# A job's own writes stopped the controllers

**Found by** an independent test of the main job on real machines with capped disks.

**How it showed.** At 60 MiB/s nothing was committed for 85 s, and small jobs were told that there was no leader.

**Cause.** Nothing bounded what waited for the disk, and each sync queued behind all of it.

**Fix.** [A scratch file keeps pace with its disk](../slow-disks.md), and the log stops where that does not keep up.

**Tests.** Those of `crates/contract/src/paced.rs`, and the slow disk of `blocks_repeat_steps_from_kept_halos_whatever_becomes_of_their_disks`. No test in the gate has a real slow disk.

**Cost.** A job now waits for its snapshots where the system's cache would have taken them. The journal's page has the times.
