# A snapshot kept former controllers from going on

**Seen.** Two of three nodes were stopped together, and the third was then lost. `salvage --for-good` elected no leader
if the change of controllers had been a 200th entry of the log.

**Found by.** An independent test of operators' tools.

**Cause.** Former voters go on by forgetting that change, which they cannot once a snapshot has it.

**Fix.** No snapshot is taken for 1,000 entries after the group has shrunk. A voter that is being stopped is sent far fewer.

**Cost.** The log is that much longer for a while.

**Test.** The scene `shrunk at a snapshot`.

**A second cause.** The script still failed now and then, with no snapshot in the way. A node noted the operator's word, and
only then forgot the lost voters, which takes a write. If its log went back during that write, its record still named only
the lost voter, and it waited for that one after its restart. It now forgets first. The simulation's writes take no time,
so only that script shows this.
