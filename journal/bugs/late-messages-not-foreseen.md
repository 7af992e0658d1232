# A delay line was accepted and then died

**Seen.** Models that receive a message 4 to 40 steps after it was sent failed for memory at every budget that
was tried, though no data decided the delay.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** The plan saw lateness only in the state's requests and in phases with no send. It gave the rest of
the budget to snapshots.

**Fix.** `planning/backlog/lateness.rs` counts, step by step and for each destination, the sends that must
happen against the waits that may. It reads conditions on the step's number, peers that those select, and
inner loops of a fixed count. The count is a lower bound, so no job is refused for messages that never pile
up.

**Test.** Four in `runtime/tests/runtime/backlog.rs`. A delay that data decides is
[another bug](lateness-that-data-decides.md).

**Cost.** The greatest backlog is charged to the snapshots of every loop, also those that hold none of it.
