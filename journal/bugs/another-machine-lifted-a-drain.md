# A machine that took a drained one's address ended its drain

**Seen.** The drained machine took jobs again when it came back, with no `drain --undo`.

**Found by.** An independent test of operators' tools.

**Cause.** The newcomer lifted the drain of the address, which was the ledger's only record of it.

**Fix.** The ledger then keeps the last boot of the machine that was there. A folder that names that
boot is drained wherever it joins.

**Test.** The scene `visited drain`.

**Cost.** The cluster's format changed.
