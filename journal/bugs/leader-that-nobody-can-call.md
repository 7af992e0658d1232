# A leader that nobody could call stopped the cluster

**Seen.** A firewall on the leader's machine refused all calls, and let its own through. It kept the lead and took every other node for down, for
as long as that lasted.

**Who found it.** The tester of operators' acts, with the check of the promises.

**Cause.** Raft's messages go out from the leader, and heartbeats come in. A controller's fitness counted only the nodes that it could call.

**Fix.** A node counts only if it can call the controller back too.

**Test.** The scene `deaf leader`.

**Cost.** A second round trip within the same 0.6 s, and only while a node is late.
