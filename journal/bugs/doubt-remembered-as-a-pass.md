# A job that could not be screened passed ever after

**Seen.** An impossible job was submitted while the node's disk was full. Its like was then accepted on a
sound cluster.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Screening remembered every outcome but a refusal as a pass.

**Fix.** Only a worker's answer that the job fits is remembered.

**Test.** `test_a_job_that_could_not_be_planned_once_is_refused_the_next_time` in `tests/test_refusals.py`.

**Cost.** A job whose planning always takes over 12 s waits that long at each submission.

**Wrong guesses.** The test first gave its two jobs different inputs, and so passed without the fix.
