# Without most controllers, only the operator could fetch a result

**Seen.** With two of three nodes destroyed, an owner could not fetch her result from the third. Past 250 nodes, nobody could.

**Who found it.** The review of 282d52d that listed the known bugs. A tester found that the fix for unreadable pages
had also taken the operator's search by label away for results on a lost page.

**Cause.** Only the leader knew whose a result was. In a large cluster, a node waited for the leader for longer than the client waited for the node.

**Fix.** The node reads the ledger's [transcript](../transcripts.md), which also has the removals and revocations. It begins after 6 s at most, beside its
wait for the leader.

**Test.** The scenes `survivor`, `no stand-in` and `pages away`.

**Cost.** At first, a node that had been cut off for five minutes [served results by what it knew then](cut-off-node-serves-what-is-gone.md).
