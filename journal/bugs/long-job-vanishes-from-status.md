# A long job left the list as it was saved

**Seen.** After 100 shorter jobs, `status` did not show it.

**Found by.** An independent test of the clients.

**Cause.** The last 100 were chosen by when they began.

**Fix.** They are chosen by when they were saved.

**Test.** `the_job_that_was_saved_last_is_listed`.

**Cost.** None is expected. It was not measured.
