# `plan` accepts what several small machines refuse

**How it shows.** On machines of 24, 16 and 12 MiB, `plan` accepted a job of 8 ranks that needs 48 MiB. `gradient` refused it before any step, as having 41.6 MiB.

**Found by** a tester of the core.

**Cause.** `plan` adds up the machines' memory in the client. A job's lead holds back almost one rank's room on each machine but one, since a machine takes whole ranks.

**Fix.** `plan`, the screening and the lead [ask one function](../one-rule-for-memory.md). I had thought that `plan` would need a new request to the cluster, but the list of machines is enough.
With `--machines` it had also taken the smallest machines, and now takes the largest.

**Cost.** `plan` refuses some jobs that it used to accept, and heeds `--threads`.

**Test.** `test_what_plan_accepts_for_several_machines_is_not_refused`. Without the third run the job needs only 41.1 MiB, and those
machines run it. The test now has 21, 14 and 10 MiB. A megabyte more on each, or less on the first two, is refused as well.
