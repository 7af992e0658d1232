# Rows that data decides passed a quota

**Seen.** A quota of 1 MiB let 191 MiB through.

**Found by.** An independent test of the ledger and of access.

**Cause.** Only the rows that are sure were counted.

**Fix.** The most that a job can save is counted until it ends.

**Test.** `test_a_quota_counts_the_rows_that_data_may_ask_for`.

**Cost.** A job is refused if its rows might not fit, though they would have.
