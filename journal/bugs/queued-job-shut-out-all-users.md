# One queued job kept all other users off idle machines

**Found by.** An independent test of the service under load. A reading of the queue then gave the other cases.

**How it showed.** A user had a long job on one of four machines, and had queued one that needed all four. No other
user's job started for as long as the first ran, though three machines stood idle. The same followed when a wide job had lost a
machine, when a victim never left, and when one user had 64 kinds of job that did not fit.

**Cause.** Machines were held for an overdue or displaced job with no limit, whether or not it could ever get the rest.
Only the job that had waited longest was looked at for making way, and all users shared one budget of attempts.

**Fix.** Machines are [held only while all that is in the way is about to leave](../holding-machines.md). Every overdue
job is looked at, and each user has attempts of their own.

**Tests.** `crates/controller/src/tests/holds.rs`, and the seeded day in `day.rs` beside it.

**Cost.** A job that has passed a wider one may have to take a checkpoint and give its machines back.
