# A resumed job blamed a sound disk

**How it showed.** A job with snapshots on disk was killed once in its reverse pass. It took two recoveries, lost its disk level, and
repeated far more steps than planned.

**Cause.** A resumed rank marks as lost the disk's states before its step. But a reversal that resumes also recomputes the state at that
step. If that was a multiple of the disk's period, and began a group, the schedule took it for held and read a slot that nobody had written.

**Fix.** A rank that has written no state in this epoch holds none.

**Test.** `a_reversal_that_resumes_at_a_state_of_the_disk_level_does_not_look_for_it` in `crates/runtime/tests/runtime/checkpoints.rs`. The
older test reused the volumes of an earlier run, in which the slot was sound.

**Cost.** None was seen. This may be the cause of a job that repeated 28,944 of 4,000 steps in a check under faults, but that run had no recovery at the time.

**Found by.** The review of 282d52d that listed the known bugs.
