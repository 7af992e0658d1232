# A restore deleted a cluster's own results

**Seen.** Another laboratory's backup brought a retention, and all older results went at once.

**Found by.** An independent test of backups.

**Cause.** The retention was held against ages that had been counted while there was none.

**Fix.** Results that are there keep their retention, through later backups too, until the operator
sets one (`ledger/retention.rs`).

**Test.** `a_restored_retention_takes_no_result_that_was_there_until_the_operator_sets_it`.

**Cost.** A byte in each claim. `users` shows only the retention of new results.

**Wrong guesses.** Counting their ages from the restore would only have put the loss off.
