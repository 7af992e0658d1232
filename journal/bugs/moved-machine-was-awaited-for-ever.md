# A machine's old address was awaited for ever

**Seen.** A machine got a new address while the cluster was off. After one more restart or election, the files of
removed results stayed, though every machine was up.

**Found by.** An independent test of [the rule for deletions](../deleting-results.md).

**Cause.** Only the leader that got the node's first heartbeats knew its former address. The old member stayed in
the ledger, and the next leader noted it as unheard.

**Fix.** A member that is down lapses at once when the folder of its last boot has been heard at another address.
If the leader changes in the few seconds before that, the old address must still be drained.

**Test.** The scene `moved witness`.
