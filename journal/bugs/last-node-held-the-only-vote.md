# After a stop node by node, the last node held the only vote

**Seen.** The other nodes had no leader for as long as that one machine stayed off. No release had
this.

**Found by.** A review of the fix that lets the controllers shrink.

**Cause.** The group shrank to one whenever one node stayed, even if that was about to be stopped
too.

**Fix.** It shrinks to one only if the others stop together, or are drained. Otherwise they keep
their votes, and say so. Whichever side is left without the votes goes on after
`salvage --for-good`. [The choice](../votes-of-stopped-nodes.md) has its own entry.

**Test.** The scenes `node by node`, `one after another` and `last voter`.

**Cost.** A controller takes at least 1 s to stop. The last node of a cluster that is stopped in
turn has no leader while it is alone. The wire format changed.

**Wrong guesses.** A node that has left may count as up for 4 s, so in 5 of 24 seeds the group still
shrank. And voters that went back after `salvage` waited at their next start for the lost one, which
their records still named.

A storm then showed it shrink just as a crashed voter came back. So all the others must be stopping.

Empty nodes proved too little for the last node, which now needs `salvage --for-good`.
