# Two mergers each deleted the copy that the other kept

**Seen.** Two sets of folders had each saved the same 24 jobs. Each set's controller was started beside the
other's nodes. Afterwards some results were lost in both sets.

**Found by.** A reading of an earlier fix, and then an independent test on real nodes.

**Cause.** A merger buried the other ledger's result without looking whether any machine had its own.

**Fix.** It keeps the other as a [twin](../deleting-results.md#two-results-of-one-job), until the leader has
read one of the two whole.

**Cost.** Each such result is read once more. A merger in the middle of an upgrade cannot note a twin, and
leaves its files.

**Test.** The scene `twins`, and `crossed_mergers_bury_neither_of_two_results`.
