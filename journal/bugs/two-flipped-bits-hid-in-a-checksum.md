# Two flipped bits could hide in a snapshot's checksum

**Found by** reading the checksums, after the test of damaged snapshots had once failed with the right bits and no damage reported.

**How it showed.** With the same bit flipped in two cells of a field, a block's checksum was often unchanged. A faulty line of memory does
such damage. The snapshot would have been used, and the gradient would have been wrong with no report. No such gradient has been seen.

**Cause.** Both checksums only added, rotated and took exclusive ors. Any one changed element showed, but a flip moved the sum by about a
power of two, and the same flip in the other direction moved it back. On blocks that held for any two cells of a layer. On plain ranks it held for
elements that lie a multiple of 2,048 apart.

**Fix.** Each step also multiplies, which keeps it one to one, and a block mixes each column once more before it adds them up.

**The test's own failure had another cause.** A damaged clock that is used changes the gradient, so the right bits show that it was never used.
The test had guessed its victim among the states in memory, where checkpoints leave stale ones. It now learns the snapshots' steps from a job
with no checkpoints, holds the job, and checks that its victim was still needed.

**Tests.** `a_checksum_shows_the_same_bit_flipped_in_any_two_cells` and `the_same_bit_shows_if_it_is_flipped_in_two_elements`.

**Cost.** One multiplication and one addition for each vector that is checksummed. It was not timed. The checksums are still no cryptographic hashes:
two different bits, 32 places apart in successive words of one lane, can cancel.
