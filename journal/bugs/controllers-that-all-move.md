# No leader after most controllers had moved at once

**Seen.** With new addresses for all three controllers, and a nodes' file that named those, no leader was ever elected.

**Who found it.** The author of the fix for a controller at a new address listed it as a known issue.

**Cause.** A log at a new address waited for a leader to replace it, and only those logs could elect one.

**Still open.** The logs are left whole, so the cluster works again at its old addresses.

**What failed.** Moved controllers found each other at the addresses in the nodes' file, and went on with their logs and their ledger's id, unless
they saw a leader or one log in two places. A tester of clusters then started copies of all three while the originals were off. The copies passed
for a move. In 4 of 5 runs the originals gave up their logs when they came back, and in 3 a removal in the copy deleted real results. That is worse
than the bug, so it was undone. Its notes of the moves also misled a controller after others had moved back.

**What is left to try.** A group that has moved takes a new ledger's id, as a lone controller does, and only nodes whose files name the new
addresses follow it.

**Test.** `test_all_controllers_can_move_at_once` is expected to fail. The scene `copied` starts copies beside originals that run.
