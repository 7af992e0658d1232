# Finished jobs' copies of their inputs held up the next job

**Seen.** A job waited for ten minutes with "the disk is full".

**Who found it.** An independent test of jobs on small disks.

**Cause.** A copy that was kept for later jobs went only if the disk had less free than twice its
own size.

**Fix.** It goes as soon as a chunk, an upload, a result or another input's copy lacks room.

**Test.** `test_a_copy_that_is_kept_for_later_jobs_makes_way`.

**Cost.** That job starts a second later.
