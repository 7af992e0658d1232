# A machine of a lost cluster undoes removals

Versions 0.3.0 and 0.4.0 have this.

**Found by** an independent test of operators' tools.

**How it showed.** A cluster with one controller was replaced from its backup, and results were then removed. A machine
of the lost cluster, which had only been off, started with its disk. The removed results were served again and went into
the next backup, in 2 of 2 runs. A share that the new cluster had given was undone too. No data was lost, and with that
disk emptied nothing came back.

**Cause.** The machine's copy of the old ledger is merged in. The new ledger does not know the moments of its claims, so
they are news. A removal that has found its result leaves nothing that holds against news.

**Fix.** The restore [begins a new life](../lives.md#a-cluster-that-is-replaced), so the old machine is refused and nothing is merged.

**What failed.** Three rules on single claims were built before that, and each was run on twelve stories of two ledgers. In eight a claim was
removed and should stay away, and with no rule it came back in all of them. In four it should be served, and it was.

| The rule | Comes back, of 8 | Wrongly taken, of 4 |
|---|---|---|
| A restored claim that goes leaves a disclaimer. | 2 | 2, both deleted |
| The same, but the disclaimer has the moment of the restore. | 3 | 1, deleted |
| A merger drops a claim from the backup's history if the ledger knows its job as removed. | 2 | 1, withheld |

The last two also passed the case that showed the bug, on real nodes. None was kept, since each takes a result that
somebody was promised, and none mends a share.

A disclaimer cannot tell the removed claim from one that its owner renewed after a return to an old disk. It also expires
after a week, and a claim that was renewed after the restore leaves none. The third rule misses the removal by one of two
owners. It also takes a result that was never restored, if another user has computed and removed the same job. If the new
ledger counted all of the backup's history as known, a merger would [take every such result for
removed](../order-of-decisions.md#limits-and-shares).

**Cost.** Each old machine needs `--life` once. Results that only it has are not listed, and the operator fetches them by id.

**Wrong guesses.** It seemed that no disclaimer could cover `remove --older-than`. One that is left where a claim goes does. It also
seemed that a fix needed a lasting record of the claims that each restore brought.

**Test.** The scene `replaced`, and `test_a_machine_of_a_lost_cluster_undoes_no_removal_and_no_share`.
