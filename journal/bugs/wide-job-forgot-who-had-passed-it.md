# After a fault, a wide job waited for the job that had passed it

**Found by.** An independent test of the queue's holds.

**How it showed.** A job that needed all four machines waited beside three idle ones, until a long job that had passed it had
ended. It took a killed worker of the user's earlier job, or a restart of the leader. A recovery of the job that had passed
did the same.

**Cause.** Who had passed whom was told by waiting times. Those began anew when the user's earlier job was back in the queue for
a moment, a recovery came before all others, and a new leader knew of none.

**Fix.** A job keeps the time at which it became its user's first, while it waits and through recoveries. A job that an earlier
leader started has passed another if the ledger shows that it came later, and began while the other waited.

**Tests.** The three `who_has_passed_is_known_after_` tests in `crates/controller/src/tests/holds.rs`.

**Cost.** The ledger does not say for which jobs room was made, so after an election such a job may have to make way once.
