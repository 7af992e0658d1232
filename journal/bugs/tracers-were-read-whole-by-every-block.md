# Every block read and held the whole of an input with tracers

**How it showed.** With an input of `[2, 10, y, x]`, each machine fetched all of it, and 16 blocks needed three times the budget that they did for `[20, y, x]`.

**Found by** an independent test of memory.

**Cause.** The compiler takes the tracers apart before it places them in the frame, and a block read only its own cells only if the placing came straight after the read. Even a map was then read whole, since it was reshaped first. The tracers were also joined again for a sum or a record, and every block did that on dense copies of the whole frame.

**Fix.** On blocks, a slice of a read becomes a read of its own, so each part's gradient also leaves by itself. A read counts as placed through any reshape that keeps its map. Work that is in no kernel but treats each column by itself is done by each block on its own cells.

**Tests.** `test_tracers_are_fetched_by_parts_and_give_the_same_bits` and `test_many_blocks_hold_no_tracers_whole`.

**Cost.** Not measured.
