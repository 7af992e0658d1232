# A machine of a lost cluster undoes removals

This is open. Version 0.3.0 has it too.

**Found by** an independent test of operators' tools.

**How it showed.** A cluster with one controller was replaced from its backup, and results were then removed. A machine
of the lost cluster, which had only been off, started with its disk. The removed results were served again and went into
the next backup, in 2 of 2 runs. A share that the new cluster had given was undone too. No data was lost, and with that
disk emptied nothing came back.

**Cause.** The machine's copy of the old ledger is merged in. The new ledger does not know the moments of its claims, so
they are news. A removal that has found its result leaves nothing that holds against news.

**Fix.** There is none, and no code was tried. Each removal of a restored result could leave a disclaimer. But those
expire while all members are up, which that machine is not one of, and `remove --older-than` names no results. If the new
ledger counted the backup's history as known, a merger would [take results that were never restored for
removed](../order-of-decisions.md#limits-and-shares).

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record.

**Test.** `a_machine_of_the_lost_cluster_undoes_no_removal_after_a_restore`, which is expected to fail.
