# The operator's cancelling of a duplicate ended another user's job

**Seen.** The operator submitted a job that a user was running, and cancelled it. The run ended for
both.

**Found by.** An independent test of the command and the page.

**Cause.** The operator's claim never counted as their own.

**Fix.** The first `cancel` withdraws only that claim. A second ends the job for all.

**Test.** `test_the_operator_cancels_a_duplicate_for_all_only_the_second_time`.

**Cost.** None is known.
