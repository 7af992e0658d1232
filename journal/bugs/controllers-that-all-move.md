# No leader after most controllers had moved at once

**Seen.** With new addresses for all three controllers, and a nodes' file that named those, no leader was ever elected.

**Who found it.** The author of the fix for a controller at a new address listed it as a known issue.

**Cause.** A log at a new address waited for a leader to replace it, and only those logs could elect one.

**Fix.** The group goes on as [another ledger](../one-identity.md#addresses), which only nodes whose files name the new addresses follow.
It does not if any node that it reaches has a leader, or knows of later controllers.

**What failed.** In the first fix, moved controllers kept their ledger's id. A tester of clusters then started copies of all three while the
originals were off. The copies passed for a move. In 4 of 5 runs the originals gave up their logs when they came back, and in 3 a removal in the
copy deleted real results. That was worse than the bug, so it was undone. Its notes of the moves also misled a controller after others had
moved back, so the addresses are now written into the log itself.

A tester of clusters found two cases with no leader in the second fix. A second swap among the same addresses gave the same id, so the id now counts
such moves. A release's folder has no allegiance, by which a node told that it had moved, so that is now written first.

**Test.** `test_all_controllers_can_move_at_once`, and the scenes `most moved`, `moved back`, `swapped`, `moved unsworn`, `cold copies` and `moved retirees`.

**Cost.** Every node's file must be edited, and a node must answer at each of its addresses. A node that has followed a copy does not go back to
the original. Whatever was about to be deleted at the time stays on the disks. A node with no leader calls each first controller once a second.

## Moves that are missed or broken off

A tester found that the count of moves began again at other addresses, so a node that missed a move and the move back took the ledger for an older one.
The count now goes on through all moves, and wraps around, so a node may miss 127 of them if the controllers end at the addresses that it knew.

A first form of that tester's case moved the controllers again at once, and none was elected. The scene `moved in haste` stops them at random moments of two to five
moves, and failed on 18 of 24 seeds. It had these causes:

- A log that had moved before its node heard the new leader was hidden once it was displaced again. A node now tells of its log's ledger.
- A voter on the other side of a move, or one that had moved alone and given up its log, did not count as missing, so the rest waited for an election that could not come.
- No ledger had most of the logs. Then, if every first controller answers and none has a leader, a log makes the move that it missed, and all move on from there.
  That is safe because a move keeps a log's id, vote and entries, so the logs are still one Raft group's.

A tester then found that a node which missed a move never joined if one controller had moved since, which makes no new id. It now also follows a later ledger whose
voters are at just the addresses in its file. The scene is `one more move`.

**What failed.** The first form left the third node out on 2 of 60 seeds, since it did not follow the ledger that its own displaced log had reached. Making a node follow
its log at once was rejected, since it could then not return if the move was taken back. The second form failed on 1 of 100 seeds, with the voter that had moved alone.

**Test.** `test_a_node_rejoins_after_missing_a_move_and_the_move_back`, and the scenes `moves missed` and `moved in haste`.

**Cost.** If one controller moves while another, which the nodes' file does not name, is off for over 6 s, that counts as a move of most, so every node's file must agree.
