# Another process's kill for memory was taken for a worker's, and `memory.high` was ignored

**How it showed.** Both were read from the code. Three deaths of a worker, each within seconds of any kill for memory on its machine, would fail a job as
out of memory. And a node under a soft limit offered memory that the system would throttle it for using.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** The count of kills was the whole machine's, and how the worker had ended was not looked at. The library that reads control groups knows only hard limits.

**Fix.** The worker must have ended by SIGKILL, and the count is that of the node's own control group where there is one. A node offers no more than
`memory.high` leaves, in its group or any above it. A kill was still remembered for up to 10 s, since a large victim takes seconds to end. But its signal is pending
all that time, so the node now forgets any kill after which the worker has none. Only a SIGKILL from elsewhere within 0.4 s of one still looks the same.

**Tests.** Those in `crates/cluster/src/processes.rs` and `crates/runtime/src/planning/machine.rs`, on made-up files. No real group with a soft limit was tried.
The imitated machine of `tests/history` now hides the groups' counts, so that its own is read.

**Cost.** A node reads the count five times a second for each worker.
