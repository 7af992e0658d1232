# Blocks as the default

## The problem

Blocks were behind a switch, for [these reasons](blocks.md#what-stands-between-this-and-the-default). As the default they must refuse no job that plain ranks accept, explain a failure as well, and be no slower.
The budget may not choose between the two, since their bits differ.

## Memory

Three changes were made together, and were not measured apart.

- **Snapshots go to disk** as the field's own buffer. Dense layers, as in a checkpoint, would need larger slots than the schedule plans for, by the share of land.
- **With no room for a queue, each kernel ends before the next is queued.** The block then holds only what one rank would. Sweeps of one step would lie between the two, and are not built.
- **Rings left the budget.** Each thread already had 6 MiB outside it for freed buffers, which a block's threads do not use.

These are the least budgets of a rank in MiB, for 200 steps of the coastal model that repeat at most twice.

| Grid | Ranks | Plain | A block before | Now |
|---|---|---|---|---|
| 256 x 256 x 16 | 1 | 391 | 761, where plain ranks had 416 | 274 |
| | 16 | 30.0 | | 17.1 |
| 64 x 32 x 4 | 1 | 4.83 | | 5.27 |
| | 4 | 2.15 | | 1.32 |

So a tiny grid on one rank still needs 9% more, and the promise does not hold there.

## Where a NaN began

| Option | For | Against |
|---|---|---|
| **The client runs the model again on plain ranks** | Twenty lines, and the very same message. | The failure takes over twice as long. Saved programs and submitted jobs get only advice. |
| The cluster does so | It serves every job. | The program must hold all the ranks' instructions, which is what makes tracing slow. |
| The block replays twice, to count and then to look | Cells in the grid's own coordinates. | Three times as long, and all blocks must agree on each look. |
| A task interprets a patch round the first bad cell | No second run, at any size. | Only quick forms test their rows, so land would hide new NaNs. |

Only the first was built. The last is the one to build next.

## What would be slower

The rule compiles the whole-grid program without fusing it, for every real input, and looks at what the block would do. A list of operations in the lift would have been quicker, but the passes decide what fuses.

**Its first use found a bug.** It refused plain diffusion. The hoister takes any window for a free shift and repeats it in the loop, so every map from `grid.read` went through a dense copy in each step, and its
cotangent through another. The coastal model hides its maps behind a `where`, so no timing had shown it.

**I had expected light stencils to gain most,** since a sweep keeps four steps in the cache. They lose, for each row of each stage has a fixed price: on 64 x 32 cells the task's own loop took more samples than the kernels.
On a loaded machine, with `bench/against_plain.py` before the rule on light steps:

| Model | Ranks | Plain, s | A block, s |
|---|---|---|---|
| Diffusion, 64 x 32 | 1 | 0.24 | 0.62 |
| The same with a sum that feeds each step | 1 | 0.28 | 1.49 |
| That on 256 x 256 | 4 | 2.40 | 6.28 |
| Coastal, 64 x 32 x 3 | 1 | 1.32 | 1.44 |
| Coastal, 256 x 256 x 16 | 8 | 1.43 | 1.03 |

The bound of 300 operations lies between diffusion and the coastal model, and is no sharper than that. The 500 for a copied layer is an estimate from the table of costs, and was not timed.
Grids under 2,048 cells run on blocks whatever they do, which keeps every operation tested there.

## Tracing

The main job's 512 ranks took 6.6 s of processor time to trace. A block runs the trace of one rank, so the others only show that the model means the same on many.

| Option | Result |
|---|---|
| Trace some of the 512 | Unsound: `if comm.rank == 300` passes. |
| Trace one rank alone | A mean over a tile would silently become one over the grid. |
| Trace a job of seven, if the model never looks at its rank or their number (5a553e26) | 0.77 s for 512 ranks, and 0.78 s for 4,096, but unsound. |
| **Trace them all** | The time grows with the ranks, as it did before blocks. |

The job of seven was the default at first. Any use of `comm.size`, or of `comm.rank` but to compare it with 0, counted as a look. We guessed wrongly that a model has no other way to tell its ranks apart.
It has `grid.tile`, `grid.owner`, any field's shape, and random numbers. A sponge in the tiles of the first four rows, which only 64 ranks had, gave 354.8 as "proved", where plain ranks refuse it or, with `compare=False`, give 318.2.
Shapes and Python's own state cannot be watched, so the sample was removed. A Rust model's ranks are traced in parallel.

## Delays

Nine fault tests failed on blocks because their jobs ended too soon. They use `--delays` to make a small job last, and blocks send one halo for several steps without waiting for it. A step without messages is now delayed itself,
which also sets blocks apart in time as that option should. The tests are as they were.

## A model that is ported line by line

`bench/ported.py` runs on blocks, and the aim was 1.15 times the built-in model's time. Two timings on a loaded machine gave 2.0 and 0.75, so they show nothing. Its counts make the aim unlikely: on layered fields it has
112 additions and multiplications in a step against 69, and 240 against 139 in the adjoint. The built-in model combines its factors before they meet a layered field, which the compiler may not do, since that changes bits.

## What the default still misses

These are of b49d2eaa, on an idle virtual machine with 32 AMD EPYC cores. The sweeps are medians of three, from `bench/against_plain.py`, whose larger cases were not reached.

| Model | Ranks | Plain, s | A block, s |
|---|---|---|---|
| Coastal, 64 x 32 x 3 | 1 | 1.40 | 1.92 |
| Coastal, 64 x 32 x 16 | 1 | 1.68 | 1.74 |
| | 4 | 1.47 | 1.53 |
| Coastal, 256 x 256 x 3 | 4 | 1.34 | 1.18 |
| The port, 256 x 256 x 3 | 4 | 1.66 | 1.28 |

So the smallest grids are still slower. The rule on light steps should weigh a row's work, and not a column's. With three layers the port takes 1.09 times the built-in model's time.

The main grid, with 200 steps, ran once each way under `ebbtide profile`. The aims were 6 s with nothing cached, and 1 s for new values.

| Seconds | Outside the sweeps | Loading and tracing | Differentiating | Compiling |
|---|---|---|---|---|
| 512 ranks | 6.6 | 2.1 | 2.2 | 1.1 |
| 4,096 ranks | 5.7 | 2.0 | 1.5 | 1.1 |
| New values, 512 ranks | 2.9 | 1.9 | | |

The command starts Python and traces again for new values. Without that it would take 1.0 s.

## A later look

[Padding](padding.md) and [tracing in forks](tracing-in-forks.md) have entries of their own. These are single runs on one thread of a loaded machine, in seconds of the processor, at 70a49c6c.

| Model | Gradient on plain ranks | On a block | The block's reverse pass, in forward runs | `plan`'s estimate |
|---|---|---|---|---|
| Coastal, 64 x 32 x 3, 8,000 steps | 2.33 | 2.90 | 4.2 | 4.2 |
| Coastal, 200 x 150 x 12, 600 steps | 7.41 | 5.03 | 3.3 | 4.2 |
| The port, likewise | 9.73 | 6.81 | 4.7 | 4.8 |

For the main grid the estimate is 4.2, and 4.3 to 4.7 were measured. That is no worse than on plain ranks, so blocks got no table of costs of their own.

The smallest grid's kernels took 1.87 s on a block and 1.70 s on plain ranks, at 5e1a7e22. The task's own loop added 0.72 s, of which about a third went in prefetching and a fifth in listing rows' pointers. Neither has been changed.

## Beside release 0.2.0

It has 1024 x 1024 x 16 cells, 3.1 million parameters, 20,000 steps, 512 ranks and 128 MiB a rank.
These are single runs on one virtual machine with 32 Zen 5 cores and AVX-512, from an empty store,
so they include tracing and compiling. Other work took up to five cores beside the block.
`make bench ARGS="--cases main --options=--plain-ranks"` times the first column.

| | Plain ranks | A block |
|---|---|---|
| The wait, s | 446 | 316 |
| Its distance from the known answer | 2.8e-12 | 8.4e-13 |
| The first pass and the reverse pass, s | Not noted | 63 and 248 |
| The steps of a plain forward run, s | Not measured | 57 |
| The reverse pass in forward runs, where 5 are promised | Not measured | 4.4 |

The same grid for 2,400 steps with `--memory 52MiB` repeats about as much as the main job. These
runs were taken in turn with release 0.2.0, on idle virtual machines with 32 cores, each from an
empty store. The gradients agreed within 2e-12 on Zen 5, and their norms within 4e-14 on Zen 3.

| | Zen 5, 0.2.0 | Zen 5, a block | Zen 3, 0.2.0 | Zen 3, a block |
|---|---|---|---|---|
| The wait, s | 74, 71, 73 | 34, 36, 42 | 125, 113, 114 | 72, 67, 65 |
| The first pass, s | 13.9, 12.7, 12.6 | 7.4, 6.8, 8.7 | 23.1, 19.0, 19.4 | 14.0, 12.2, 12.2 |
| The reverse pass, s | 43.2, 42.3, 44.6 | 23.0, 24.8, 28.4 | 83.8, 76.1, 77.5 | 54.1, 50.4, 48.3 |

By the medians, a block is 2.0 times as fast with AVX-512 and 1.7 with AVX2, where the aim is 2. Its
sweeps, which are nearly all of the whole job, gain 1.8 and 1.5. A narrow grid can be slower: 64 x
32 x 3 cells took 1.9 s on a block, and 1.4 s on plain ranks. About half of its time is arithmetic,
and the rest is traffic to the caches and memory.

On several machines, blocks gain only a little over plain ranks. A grid of 544 x 544 x 16 cells ran
for 4,000 steps, with 144 ranks of 64 MiB, on nine busy virtual machines of 8 cores with AVX2 and
round trips of 2 ms or more. In three turns, the sweeps took 34, 33 and 35 s on blocks, and 40, 36
and 42 s with release 0.2.0. Threads waited for about a third of the time. Those blocks were divided
a little differently, and the second run had longer reversed sweeps. The first job there moved twice
to suit the machines' speeds, and took 74 s.

## A last look

All these figures are from a loaded machine, and start from 1eccd904.

**The smallest grid** took 2.73 s for 8,000 steps, and the release 1.88 s. Its padding makes a block compute up to a third more cells, and the task's own loop had 19 samples for the kernels' 45.
I tried no prefetches for whole rows in the caches, and no search for a ring's row. In turn, 4,000 steps took 1.39, 1.26 and 0.89 s with those, 1.18, 1.02 and 0.93 without, and 0.83, 0.88 and 0.82 in the release.

**A first small job** through the command took 2.7 and 2.8 s, against the release's 2.4 and 2.6. Differentiating and fusing took 0.46 s against 0.21 and 0.34. Compiling was alike.

**New values** on the main grid spent 2.0 s in Python: 0.2 to import, 0.34 to lay out tiles, 0.33 in the proof and the lift, 0.32 on forks, and 0.3 to encode the problem. I tried growing masks by rows, the last four
tilings side by side, and one copy fewer of the problem. Tracing took 1.46, 1.33 and 1.56 s with those, and 1.51, 1.30 and 1.50 without. No part is large enough to reach 1 s, short of keeping the trace.

Neither attempt showed a gain, so both were taken out. They are in the commit "Spend less on a small grid's rows, and on a large grid's masks".

**Sweeps on four threads,** in seconds, at a load of up to 220:

| | The release | Blocks |
|---|---|---|
| Coastal, 256 x 256 x 16 | | 2.21, 2.26, 2.38 |
| The port, likewise | 3.92, 3.66, 3.47 | 2.75, 2.94, 2.74 |
| Coastal, 333 x 517 x 7 | 3.79, 3.66, 3.37 | 2.13, 2.07, 2.42 |
| Coastal, 700 x 300 x 40 | 6.42, 8.35, 8.01 | 5.15, 6.20, 4.74 |
