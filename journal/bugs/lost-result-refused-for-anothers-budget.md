# Another user's budget failed the job that made up for a lost result

**Seen.** The job failed for 1 KiB that its owner had never stated.

**Found by.** An independent test of the clients.

**Cause.** Both got one number for a fresh run, and so one id, and the second's settings replaced
the first's unscreened.

**Fix.** Screening sees the loss, and a job that is another's and not yet planned is not joined with
other settings.

**Test.** `test_no_other_users_budget_fails_a_lost_result_that_is_computed_again`.

**Cost.** Screening looks for a saved result's copies too. It was not timed.
