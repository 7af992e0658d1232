# A job that could not run had another thrown off every two minutes

**Found by.** An independent test of the queue's holds.

**How it showed.** One user's job waited for a compiler, which the only machine lacked. Another user's interpreted job had to
make way for it every two minutes, with no end.

**Cause.** A job learns that it still lacks a compiler, its inputs or its holders only by starting, and each such try counts
as a fault. Jobs that began since a fault make way. After three faults the job rested between its claims, but rests grew only
with swaps.

**Fix.** Whenever others make way for a job that three faults have stopped with no progress, it has taken a turn. Its rests
then double, up to 16 minutes.

**Test.** `others_make_way_ever_more_seldom_for_a_job_that_cannot_run`.

**Cost.** On a full cluster, such a job may wait for 16 minutes after what it lacked has come. It still costs others a move that
often, since the leader does not know which machines have a compiler.
