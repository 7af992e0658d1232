# `up` took a node that was ending for one that ran

**Seen.** Under heavy load, a test stopped a node, saw its process end, and ran `ebbtide up`. That
started nothing, and failed with "the node is not running here".

**Who found it.** One run of `test_a_history_keeps_the_promises_and_no_lie_passes`.

**Cause.** A process shows as ended once its first thread has, but keeps its folder's lock until the
last one has. `up` waited for that only after a SIGKILL. A worker that the node was just starting can
hold the lock too. The failing run left no evidence, so this cause is inferred: both stories give its
message when they are forced.

**Fix.** `up` waits for a holder that is ending in any way, and for 2 s for a lock with no owner here.

**Test.** `test_up_starts_a_node_whose_lock_outlasts_its_process`. Both its cases fail on 0.3.0.

**Cost.** If the node runs on another machine, `up` says so 2 s later for each such node.
