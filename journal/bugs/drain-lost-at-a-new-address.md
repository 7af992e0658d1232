# A drained machine took jobs and results at a new address

**Seen.** A node that had been called safe to switch off came back at another address, and was no longer drained.

**Who found it.** A tester of clusters.

**Cause.** A drain belongs to an address, and a folder at a new address joins as a new machine.

**Fix.** A folder notes where it last joined, and tells the leader that and its log's former id, which is all that a release has noted. If that address is drained, the leader
drains the new one before it lets the node join. The node need not have heard of the drain. The old address stays drained, since the folder may be a copy.

**Test.** The scenes `moved drained` and `unnoted`.

**Cost.** A drained folder that is carried to its successor needs `drain --undo` there. The wire's and the cluster's formats changed.

**What went wrong.** The tester of the fix found that a folder which is upgraded and moved at once lost its drain if it was started twice before it joined, since its empty log gets a
new id at the first start. Keeping the log's very first id did not help, because a new log is renewed once before it joins. A node now notes the id that it found, until it has joined.
