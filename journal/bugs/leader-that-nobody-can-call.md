# A leader that nobody could call stopped the cluster

**Seen.** A firewall on the leader's machine refused all calls, and let its own through. It kept the lead and took every other node for down, for
as long as that lasted.

**Who found it.** A tester, with the check of the promises.

**Cause.** Raft's messages go out from the leader, and heartbeats come in. A controller's fitness counted only the nodes that it could call.

**Fix.** A node counts only if it can call the controller back too.

**What failed.** The first fix asked only about nodes that were up. A tester of that fix showed that nodes which had restarted stayed down. Every 5 s,
the leader now has all controllers call the nodes that are down. After three handovers that have failed, it still waits for up to a minute.

**Test.** The scenes `deaf leader` and `deaf to the absent`.

**Cost.** A second round trip within the same 0.6 s, and only while a node is late or down.
