# A cancelled fresh run hid a filed result

**Seen.** A saved job was computed and charged again, under a new id, once its receipt was filed and a `--fresh` run of it had been cancelled.

**Found by** a tester of operators' acts.

**Cause.** The ledger named the cancelled twin, so the archive was searched only for that.

**Fix.** If a submission would continue a twin, the first run's receipt is recalled before it.

**Test.** `test_a_cancelled_fresh_run_does_not_hide_a_filed_result`, which failed before.

**Cost.** Such a submission may read one more page of the archive.
