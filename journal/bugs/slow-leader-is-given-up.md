# A leader with a slow disk was given up on, or never stepped aside

Both came after 0.2.0, and neither lost anything.

**Seen.** A leader whose syncs took 0.3 s stepped aside, and its successor called it down 2 s later, which interrupts any job on it. That happened in 4 of 8 handovers
under a load of small jobs, and in 0 of 8 on 0.2.0, side by side. And `test_a_leader_with_a_slow_disk_steps_aside` waited in vain for a handover.

**Who found it.** The [check of the promises](../evidence.md), seed 51004, and the tests of the first fix.

**Cause.** A former leader is spared if it answers a probe. The probe was a request to a leader, which first waits for Raft, and Raft was waiting for the disk.
And appends now share a sync, so two small jobs made too few timed writes to judge a disk by.

**Fix.** The probe is a ping, which any node answers at once. Each append counts as a write, but one sync counts for four at most, so it alone decides nothing.
That was wrong for a quiet leader: four writes are the median of five to seven. A disk's time is now the fifth slowest of its last nine writes, however few there are
(`one_slow_sync_makes_no_disk_slow_however_quiet_the_log`).

**Test.** `test_a_busy_leader_that_steps_aside_is_not_given_up` had 3 nodes given up in 4 handovers before. With syncs of 0.2 s it passed without the fix, so it takes 0.35 s.

**Cost.** A former leader whose Raft hangs is given up after the usual 4 s, and not after 2 s.
