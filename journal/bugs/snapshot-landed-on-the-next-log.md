# A snapshot could land on the log that had replaced its own

**How it showed.** Only in a test that forces the order. A controller whose log has parted, moved or joined another life stops Raft and rewrites the log. A snapshot
that was still on its way then overwrote the new log's, so the next start would have had the old ledger under the new entries.

**Found by** a review of [how snapshots are saved](../rafts-contract.md).

**Cause.** A task of its own saves the snapshot, and stopping Raft does not wait for it.

**Fix.** The log counts its rewrites. A snapshot is saved under the lock that a rewrite takes, and only if the count is the one with which its Raft began.
Waiting for the task was the other way, but each of the callers that stop Raft would have had to remember it.

**Test.** `a_snapshot_that_outlives_its_raft_does_not_land_on_the_next_log`. **Cost.** None: a vote already waited for a snapshot, on the database's lock.
