# A snapshot kept former controllers from going on

**Seen.** Two of three nodes were stopped together, and the third was then lost. `salvage --for-good` elected no leader
if the change of controllers had been a 200th entry of the log.

**Found by.** An independent test of operators' tools.

**Cause.** Former voters go on by forgetting that change, which they cannot once a snapshot has it.

**Fix.** No snapshot is taken for 1,000 entries after the group has shrunk. A voter that is being stopped is sent far fewer.

**Cost.** The log is that much longer for a while.

**Test.** The scene `shrunk at a snapshot`.

**A second cause.** The script still failed in about one run of 15, with no snapshot in the way. A node's record still named
only the lost voter after its log had gone back, so it waited for that one after its restart. The chore that keeps the record
on disk ran on during the move, and wrote an older one over it. All chores now end before a move. The simulation's writes
take no time, so only that script shows this.

**Wrong guess.** A node also noted the operator's word before it forgot the lost voters, and its log could go back in between.
That order was changed first, and the script failed again.
