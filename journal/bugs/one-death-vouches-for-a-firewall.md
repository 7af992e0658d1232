# One controller's end made a firewall pass for the end of the others

**Seen.** A firewall reset a node's links to two controllers, and the third was killed. The two elected a leader, which removed a result, and the
node went on serving it to its owner.

**Who found it.** A tester of clusters. A developer found the case of a firewall that lets the leader's calls through.

**Cause.** One controller that had hung up made every closed port count as a dead process. The node had a live connection only to the leader,
so it had no evidence of the others.

**Fix.** A closed port counts only for the controller that was seen to end, and the leader calls nodes that have missed a withdrawal.
[Leases](../leases.md) has both, and shows why a restart behind a firewall that is closed both ways has no fix.

**Test.** The scenes `one death` and `one way`.

**Cost.** That entry lists it.
