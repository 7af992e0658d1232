# Late messages filled a disk for ever, and a planned backlog was called a leak

**How it showed.** A job with 4 MiB of late messages needed 309 MiB of disk. On a node with 200 it filled that, and started again every 2 s. With less memory it ended.
Another job, whose 128 ranks sent rank 0 what the plan had room for, failed as if it never received them. 282d52d ran that one.

**Found by** a tester of clusters, within minutes of [messages first waiting on disk](../late-messages.md#waiting-on-disk).

**Cause.** Every snapshot keeps its own late messages on disk, and the planner fills a budget with snapshots. The bound on a leak was an equal share, and ignored the rank's own plan.

**Fix.** The bound is on top of what was planned. A rank gives up its first pass's snapshots when its worker's messages use more of the disk than they leave. Before the reverse pass,
all ranks agree on how many snapshots fit in half of each disk, by the backlogs that they have seen. That is `rank/thinning.rs`. Planning again after a full disk was weighed, but the ledger
cannot tell whose doing that was, and every such job would lose an epoch.

**Tests.** `late_messages_that_would_fill_the_disk_cost_snapshots` and `a_backlog_that_is_planned_for_is_no_leak` in `runtime`. Random programs also run on disks that claim to be nearly full.

**The index.** The same tester showed a worker with 16 MiB of budgets holding 787 MiB, for a delay of 100,000 steps. Pages had one or two messages, and every snapshot copied the list of them.
Pages now fill up, and copies share the list. `messages_that_go_to_disk_one_at_a_time_fill_their_pages` has that. A small message is written up to seven times for it.

**What the fix broke.** It [thinned too soon and too far](thinned-too-soon-and-too-far.md).

**Cost.** Every gradient with over four snapshots has one more sum over all ranks, between its passes. A job that is thinned repeats one more sweep, and then as its fewer snapshots ask, whatever
`--max-recompute` says. A disk that has no room for four snapshots' messages still holds the job up, as any full disk does.
