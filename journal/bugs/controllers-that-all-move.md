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

**Still open.** A tester found that the count begins again at other addresses. So a node that has seen two moves among the same ones, and misses a
move away and back, takes the ledger for an older one. Counting all moves is left to try. The test is `test_a_node_rejoins_after_missing_a_move_and_the_move_back`.

A first form of that test moved them again as soon as they had a leader, and none was elected. The likely cause, read from the code, is that a log
which has moved ahead of its node's allegiance is left out of `whereabouts` once it is displaced. That has no test yet.
