# Freed fields outgrew the budget

**How it showed.** A model with three loops of 20, 21 and 22 layers took 1.9 times its budget on a block.

**Found by** an independent test of memory.

**Cause.** A block kept every buffer that it had ever lent, and lent one again only for the same length. The plan charges only what is in use at once. Fields and other arrays also have separate memory, and neither gave any back for the other.

**Fix.** The plan tells a block what its other arrays leave for fields, in each pass over each phase. A block that holds more than that waits for its running sweeps, which may still use freed buffers, and then unmaps spare ones. Those of the lengths that were wanted least lately go first. Each pass also begins by handing the pages of free arrays back to the system. Fields are now on the same meter as other arrays, so `peak_rank_bytes` is the peak of their sum, and no longer the sum of two peaks.

Freeing all spare buffers whenever a new length is wanted would be simpler. But a step with fields of two depths would then map and clear memory at every sweep.

**Test.** `test_a_block_lets_go_of_the_fields_of_an_earlier_loop`.

**Cost.** A wait and fresh pages wherever a loop needs the room of an earlier one. That was not measured.
