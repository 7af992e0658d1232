# A snapshot kept former controllers from going on

**Seen.** Two of three nodes were stopped together, and the third was then lost. `salvage --for-good` elected no leader
if the change of controllers had been a 200th entry of the log.

**Found by.** An independent test of operators' tools.

**Cause.** Former voters go on by forgetting that change, which they cannot once a snapshot has it.

**Fix.** No snapshot is taken for 1,000 entries after the group has shrunk. A voter that is being stopped is sent far fewer.

**Cost.** The log is that much longer for a while.

**Test.** The scene `shrunk at a snapshot`.
