# A smaller budget lost a compared job's checkpoints

**Found by** an independent test of budgets.

**How it showed.** A job that was submitted again with less memory started from its inputs.

**Cause.** The budget chose another division to compare with, which no checkpoint fitted.

**Fix.** The fallback is deleted, so every budget runs the same program.

**Test.** `test_a_compared_job_goes_on_with_any_budget`.

**Cost.** None beyond that of deleting the fallback.
