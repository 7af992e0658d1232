# Kept halos grew with the steps

**How it showed.** On two machines, a worker of a model with eight fields grew by about 700 bytes at each step of the first pass. No budget was charged for that.

**Found by** an independent test of memory, which measured workers from outside.

**Cause.** The halos were on disk, but a hash map in memory said where each lay, and nothing ever left it. Plain ranks had the same flaw, at 50 bytes a step, which the manual excused.

**Fix.** Both now use one `Index`, a radix tree that lies on the same disk as what it finds. Only the ways to four leaves are in memory. All blocks must agree on what has been kept, so an entry that the disk refuses stays in memory, and the block then keeps no more halos. A node that comes back damaged is a fault of the machine, as a damaged halo is.

| Option | Why not |
|---|---|
| Charge the map to the budget | A long run would lose its snapshots to it, or be refused. |
| Keep only as many halos as a fixed map can list | Most repeats of a long run would need the network. |

**Tests.** `test_ten_times_the_steps_take_no_more_memory`, and those in `comm/src/index.rs`.

**Cost.** The index takes about 17 bytes of disk for each step of plain ranks, and for each strip of a block. Its time was not measured.
