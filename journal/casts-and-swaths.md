# Observations are streamed, and sampled at traced cells

**The problem.** Casts could not be given at all. A swath of 100,000 points as gauges took 47 s to place and trace, for a gradient of 1 s, since every gauge is a constant of the program and every rank's trace goes through all of them.

| Option | Outcome |
|---|---|
| Maps of weights and values for each step | Not built. It needs no new operation, but 500 casts on a million cells would be 20 GB. |
| Gauges on all the cells that any point touches, collected in each step | Not built. A swath touches the whole grid, so each step would send it to one rank. |
| Each rank streams only its own points | Not built. The inputs would depend on the rank count, and the proof would need ragged shares. |
| **Every rank streams the step's points, and `Grid::sample` takes traced cells** | Chosen. The result is whole on every rank, so the proof needs one claim, and blocks already took their cells as a list. |

**What it costs.** On plain ranks each rank handles all of a step's points, and each sample goes up and down a tree. That was not timed. On a block, one thread does the points' arithmetic. For ten million points in 400 steps on four threads
of a loaded machine, the sweeps took 43 s, of which 21% was outside kernels and 9% waiting. On a quiet machine, the three runs were cut off after 20 s each, before their gradients had ended.

A loop over batches within a step would add a whole field's cotangent in each turn, which keeps a model off blocks. So a step takes its points at once, padded to one of a few sizes a factor of four apart.

**Placing.** On a curved grid, a tree's search and Newton's method in NumPy took 44 s of CPU for ten million points. With Newton's method in Rust, started from the grid's middle, and the tree only for the points that it loses, that was 13 s.
The two changes were not timed apart. On a straight grid it is 5 to 7 s, half of it in sorting the times and searching the axes.

**The sea floor.** Every layer first counted as water, so with fixed levels a cast was blended with rock. Nothing in a field shows which layers are rock, so `wet` must be given.
Each layer's weights are shared among its own wet corners before the layers are blended. One division by the sum of all eight would pull a cast beside a slope towards the layer above.

**Left open.** A point wholly below the model's floor fails the job, and `drop_outside` cannot find it. The modelled values cannot be recorded in the points' own order, and faces must be averaged to centres first.
