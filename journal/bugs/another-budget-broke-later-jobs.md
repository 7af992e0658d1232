# A larger budget broke later jobs of a compared model

**Found by** an independent test of budgets.

**How it showed.** After a job was resumed with more memory, it or every later job of its model
failed with an internal error.

**Cause.** Its checkpoint held it to a division with ranks of its own, and the node remembered that
deal for jobs with fewer.

**Fix.** The fallback is deleted, so a program always has the same ranks.

**Test.** `test_a_compared_job_goes_on_with_any_budget`.

**Cost.** None beyond that of deleting the fallback.
