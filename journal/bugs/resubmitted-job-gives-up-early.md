# A job that was submitted again gave its checkpoint up after two minutes

**Seen.** In the scheduler's own tests only. A job ran for 1,000 s, was cancelled and submitted again, and
then waited 2 minutes for its checkpoint's holders. It is promised as long as it has run.

**Who found it.** The review that listed the known bugs, by reading.

**Cause.** The time was counted from the last submission.

**Fix.** The job's earlier attempts count too, as far as the ledger keeps them, which is the last 16.

**Test.** `a_job_that_is_submitted_again_awaits_its_checkpoint_for_as_long_as_it_has_run`.

**Cost.** None.
