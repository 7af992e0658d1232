# Drained nodes were given lost controllers' votes

**Seen.** Two controllers lost power 25 s apart, beside two drained nodes that were then retired.
With all three controllers back, there was no leader.

**Found by.** An independent test of operators' tools.

**Cause.** Any spare replaced a lost voter, and a drained one was only chosen last.

**Fix.** A drained node is never given a vote.

**Test.** The scene `drained spares`.

**Cost.** With only drained spares, a second loss stops the cluster until a controller returns.
