# A disk that was full for a while parked a job until a larger machine returned

**Found by** an independent reading of the new rule that a lack of memory only delays a job, before
it was released.

**How it showed.** The job never tried again, though its disk was empty and its machine idle.

**Cause.** A lack of disk was reported as one of memory if a machine that was down would have needed
no disk.

**Fix.** Only machines in service count for that.

**Test.** `test_a_job_takes_room_that_comes_free_before_a_larger_machine_returns`.

**Cost.** None is known.
