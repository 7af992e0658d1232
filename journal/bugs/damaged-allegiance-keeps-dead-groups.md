# Dead checkpoints stayed on a disk whose allegiance had been damaged

**Seen.** A bit flipped in a node's `store/allegiance`, and later another in its log. After its restart it kept two dead checkpoints for good.

**Who found it.** A developer, in seed 42 of the simulation's storm.

**Cause.** The file was read only at a start. With both copies of its ledger's id gone, the node marked all that it held as inherited.

**Fix.** A running node reads the file in each round of its upkeep, and writes it again if it is damaged.

**Test.** That seed passed with the fix alone. The scene `rotten allegiance` stages it.

**Cost.** One small read a second.
