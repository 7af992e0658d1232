# A merger left the ledger with one copy

**Seen.** A lone controller lost its log, and took its ledger back from the store. Two seconds later it lost its whole disk, and came back with no job and no result listed.

**Who found it.** Seed 13 of the simulation's `reckless` storm, after other changes had shifted its timing.

**Cause.** A new ledger knows of no other node, so its first transcript has one copy. After the merger it knew the old transcripts and had written a later one, so it called those dead.

**Fix.** A merger begins a new transcript, which waits until the node has heard of the members that came with it. No older one is deleted before that is written.

**Test.** The scenes `merged and lost` and `merged on one disk`. If older transcripts may go before the new one is written, 19 of their 20 seeds lose a result. They pass if a merger begins no new transcript, and the wait for the members was not taken out. In the storm, of 600 seeds two failed before, and one after, for [another reason](two-votes-on-one-machine.md).

**Cost.** After a merger, users may wait a second longer for a job's acknowledgement.
