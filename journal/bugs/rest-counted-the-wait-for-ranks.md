# Checkpoints were rare when steps were long

**How it showed.** The simulation's `squall` passed only by its choice of seeds. Its story had stretches of one to two minutes with no checkpoint.

**Found by** the developer who read that story, expecting the stall in repeats.

**Cause.** Across machines a job rests 16 times as long as a checkpoint took to store. That was timed from a machine's first piece to its last, so it
counted the steps that its other ranks needed to reach the boundary.

**Fix.** Only the time in which some piece is being stored counts.

**Test.** `squall`, whose limit is 3,000 s. Before, ten jobs took from 1,804 to 2,797 s. With this and checkpoints among repeats, 24 took from 1,545 to 2,391 s.
`only_the_time_in_which_pieces_are_stored_counts` has the sum.

**Cost.** Jobs with long steps take more checkpoints, within the 2% that the rest was meant to allow.
