# The leader's hung disk stopped the whole cluster

**Seen.** Under load, no node answered for as long as the disk hung, and no other controller took
the lead.

**Who found it.** An independent check of clients' records under faults.

**Cause.** Each write to that disk held a thread, until the node had none. Raft has threads of its
own, and went on sending heartbeats.

**Fix.** At most 64 writes and 64 other requests are at a shelf's disk. The rest wait with no
thread, and fail after 29.5 s. A leader whose disk fails its trial passes the lead on. One whose
other threads get nothing done for 5 s stops its heartbeats.

**Test.** `writes_that_hang_leave_threads_for_reads`, and the scene `sick leader`.

**Cost.** Each request to a shelf is a task of its own. The time was not measured.
