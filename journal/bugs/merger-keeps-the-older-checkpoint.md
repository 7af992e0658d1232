# A merger dropped a job's newer checkpoints

**Seen.** The job repeated all its work since the old disk.

**Found by.** An independent test of the ledger and of access.

**Cause.** One side's record of a job was kept whole.

**Fix.** The job gets the checkpoints of the side that is further.

**Test.** `a_merger_keeps_the_checkpoints_that_are_further`.

**Cost.** The running epoch is interrupted.
