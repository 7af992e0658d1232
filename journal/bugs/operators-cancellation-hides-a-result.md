# The operator's old cancellation hid a user's result

**Seen.** The operator could neither fetch nor remove it for a week.

**Found by.** An independent test of the clients.

**Cause.** The note of that cancellation came before the job itself.

**Fix.** For the operator, a job that exists comes first.

**Test.** `test_the_operator_can_remove_a_job_that_the_operator_once_cancelled`.

**Cost.** None is expected. It was not measured.
