# Beside a drained machine, one pair held every checkpoint

**Seen.** One of seven machines was drained. Two disks were then lost at once, and a job went back to its inputs.

**Found by.** An independent check of clients' histories.

**Cause.** Every second checkpoint swapped its writer's next neighbour and the next but one. Drained nodes were struck
out only after that, so the other of the two got every checkpoint. A full or slow disk did the same.

**Fix.** Drained and stopping nodes are struck out first. Without zones, one kind of checkpoint then goes to the odd
neighbours and the other to the even ones, so their stand-ins differ too.

**Cost.** None is known.

**What is left.** The two checkpoints on either side of a drain or a loss can still share a pair, since the neighbours
are then counted anew. So can those of a machine whose own disk is full.

**Test.** `two_checkpoints_in_a_row_share_no_pair_beside_a_drained_or_silent_node`.
