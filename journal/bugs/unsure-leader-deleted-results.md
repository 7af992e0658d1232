# A leader with an old disk deleted results before its witness returned

**Seen.** Three kinds of result were lost for good: one whose saving the old disk lacked, one whose
second owner it lacked when the first removed it, and one whose retention had been lifted since.

**Found by.** An independent test of operators' tools.

**Cause.** While it waited for silent machines, a leader spared every unknown group but a result's.
It took the first for half saved, and a merger then dropped the receipt of a group that was buried.

**Fix.** Until the leader is sure, nodes hear of no burial, and no retention runs on. A merger takes
a receipt back if the other ledger only has its job as unfinished.

**Test.** The scenes `forgotten save`, `forgotten owner` and `old retention`.

**Cost.** After most controllers start beside a dead machine, removals free no disk for up to 5
minutes. Under a retention, a lost result is also called so that much later.

**What is left.** Nothing. A witness that was over 5 minutes late was [a bug of its own](late-witness-lost-a-result.md).
