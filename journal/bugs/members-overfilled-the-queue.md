# A call's own members filled the queue, and the client's memory

**Found by.** Independent tests of the clients and of the limits.

**Seen.** With a limit of 4 jobs, 10 members were refused. So were the error bars of 48 members with no setting. 32 streamed members took the client 3.6 GiB.

**Cause.** Every member, and every product of each, got a thread and a job at once.

**Fix.** `side_by_side` is one pool of up to 128 jobs, over all members and directions. A job that finds the queue full goes back to the pool, which then runs only as many as were taken, and tries one more each second. A client sends two jobs with large inputs at a time. A failure names its member. A call of one job is still refused by a full queue.

**Tests.** Those in `side_by_side.rs`, and `test_a_member_that_fails_is_named`.

**Cost.** More than 128 members no longer run all at once.
