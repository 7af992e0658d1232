# A node served a removed result though a leader was within reach

**Seen.** A salvaged node was paused while the controllers came back and removed a result. With their disks full, it served that result when
it woke. The operator also got a removed result from a node that was cut off, though the client could reach the leader.

**Who found it.** A developer, from a lead. The operator's case was a known issue.

**Cause.** Only a newer transcript could tell such a node of a removal, and full disks take none. The client took the first answer.

**Fix.** A node with no leader asks all others first, and serves nobody if one has a leader. A client that gets a result from such a node
asks again at one that has a leader. [What is left](../leases.md#what-cannot-be-decided) has no fix.

**Test.** The scene `salvaged sleeper`, and `test_a_client_takes_the_word_of_a_leader_over_that_of_a_node_with_none`.

**Cost.** With no leader, a result takes one more call to every node, and the client waits up to 2 s more.
