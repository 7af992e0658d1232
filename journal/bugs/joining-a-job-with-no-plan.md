# A submission that fitted no machine was accepted, by joining a job that had no plan yet

**How it showed.** In one run of the promise check, a submission with `--fresh` and a budget of 64 KiB ended with status 0 in under 12 s, where 2 is promised.

**Found by** the tester who checked the promises at 86dcf72. A tester of operations met it again with seed 31002.

**Cause.** An earlier submission with the same settings had been queued unplanned, as it may be when planning takes 12 s. It then got its machines. From that moment the
ledger said that a submission's settings no longer mattered, so the second joined it without being planned, though the job was about to be refused.

**Fix.** Only a job that has its plan spares a submission the planning.

**Test.** `a_submission_that_joins_a_job_with_no_plan_yet_is_screened` in `controller`.

**Cost.** A submission that repeats a job while that is being compiled is planned once more, and so may take up to 12 s longer to be answered.
