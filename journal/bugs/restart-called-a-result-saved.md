# A restart made a lone controller call a result saved

**Seen.** The other disks were full, so a job rightly stayed `saving`. The only controller restarted, and
called it saved. After the loss of its disk the job was unfinished again.

**Found by.** A reading of an earlier fix, and then an independent test on real nodes.

**Cause.** Only a receipt of the present term counted as one that a single disk has. The controller also took
a piece of the transcript on its own disk for proof that the store had it.

**Fix.** Each entry of a lone controller's log says how far a second disk has the ledger. Later receipts are
not saved, in any term, until the store is seen to have them on another node.

**Wrong guess.** Asking the store at the start is not enough. If the other nodes are down, the controller could
not tell a result that it had reported from one that it had not.

**Cost.** One more entry in a lone controller's log after each save, which no user waits for. The fix holds only
once the whole cluster has been upgraded.

**Test.** The scenes `restarted receipt` and `restarted alone`.
