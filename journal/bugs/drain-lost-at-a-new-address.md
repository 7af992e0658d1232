# A drained machine took jobs and results at a new address

**Seen.** A node that had been called safe to switch off came back at another address, and was no longer drained.

**Who found it.** A tester of clusters.

**Cause.** A drain belongs to an address, and a folder at a new address joins as a new machine.

**Fix.** A folder notes where it last joined, and tells the leader that and its log's former id, which is all that a release has noted. If that address is drained, the leader
drains the new one before it lets the node join. The node need not have heard of the drain. The old address stays drained, since the folder may be a copy.

**Test.** The scene `moved drained`.

**Cost.** A drained folder that is carried to its successor needs `drain --undo` there. The wire's and the cluster's formats changed.

**Still open.** The tester of the fix found that a folder which is upgraded and moved at once loses its drain if it is started twice before it joins, since its empty log gets a
new id at the first start. Keeping the log's very first id did not help, most likely because a new log is renewed once before it joins. Noting the id that it joined under is left to try. The test is `a_releases_drain_outlasts_two_starts_at_a_new_address`.
