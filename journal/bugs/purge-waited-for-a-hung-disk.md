# Raft waited for a hung disk to purge its log

**Seen.** Only in the code. If a disk hung just after a snapshot, the purge that follows held up Raft's core.

**Found by.** A review of the log against Raft's contract.

**Cause.** A purge returned only once the disk had dropped the entries.

**Fix.** The entries leave the memory at once, and the disk with the next write of the log's head, for which Raft waits
no longer than for a snapshot. A log that still has them is as good. A purge past the log's end, after a leader's snapshot, still waits, since the
next append would leave a gap.

**Cost.** None is known.

**Test.** `a_purge_does_not_wait_for_a_disk_that_hangs`.
