# The time between stages

## The problem

On a block of 181 x 181 x 16, the engine's own code took 28% as much processor time as the stages did. Checksums had 11 of those points, and a task's walk through its calls had 14.
We took the first for a second pass over memory, and the second for copies in and out of rings. Both guesses were wrong, as the profile showed when it was read by instruction.

- **The checksum waited for itself.** It chose the vectors' width inside its loop, so the compiler pieced each vector together from four loads. Each layer also waited for the one before, for four cycles on Zen 5.
- **Only a quarter of the walk was copies.** The rest was loads of its own lists: a call, its vectors of values, those values' slots, and the free rows. Each pointed to the next, and the stage before had driven all of them out of the caches.

## What changed

A checksum now reads whole vectors, four abreast. Its sums are the same, so it finds the same damage. It did not move into the stages' streaming: a new row is still in the nearest cache when its checksum is taken, and an old one is not streamed at all.

| Nanoseconds for a cached line, with 16 layers, on Zen 5 | AVX-512 | AVX2 |
|---|---|---|
| Before | 1.22 | 2.51 |
| Whole vectors | 0.89 | 1.60 |
| **And four abreast** | **0.46** | **1.21** |

Every turn takes and frees rows in the same order, so `Rotation` plays one turn in advance. A call's arguments are then places in one table, which is shuffled between turns.
A row that leaves during later stages is simply kept until the next one is stored, so nothing asks whether it has left.

| Samples for each 100 in the stages: 400 steps, two threads, a loaded Zen 5 | Checksums | The walk |
|---|---|---|
| Before | 10.9 | 13.8 |
| Whole vectors, in two runs | 7.2, 6.6 | 13.9, 15.2 |
| And the rotation, beside the second of those | 6.1 | 10.2 |

The last row lacks the four vectors abreast, which were not profiled in a job.

## On an idle machine

These are fe64acf0, and the same with both changes and [multiply-adds in solves](multiply-adds.md), in turn on 32 cores with AVX2. Neither had the stages that make several rows.
Each figure is the seconds of the first pass and of the reverse. The very first run of each size was on a cold machine.

| | 181 x 181, 2,000 steps, 8 cores | 1024 x 1024, 320 steps, 32 cores |
|---|---|---|
| Before | 2.02 + 5.03, 1.21 + 5.08, 1.17 + 5.03 | 3.88 + 7.92, 2.10 + 8.27, 2.21 + 8.38 |
| **After** | 1.26 + 4.50, 1.20 + 4.59, 1.13 + 4.38 | 2.13 + 7.61, 2.09 + 7.97, 2.03 + 6.99 |
| And four steps in a reversed sweep | 1.12 + 4.38, 1.37 + 4.64, 1.09 + 4.32 | 2.14 + 7.43, 2.10 + 7.57, 1.93 + 7.05 |
| Or an adjoint's rows leave between passes | 1.15 + 4.50, 1.15 + 4.57, 1.09 + 4.39 | 2.01 + 7.51, 2.15 + 7.58, 2.01 + 6.60 |
| Or no row is written past the caches | 1.21 + 4.84, 1.25 + 4.78, 1.18 + 4.68 | |

So the reverse pass gained 1.12 on the small block, and 1.04 to 1.20 on the large one. The first pass gained nothing that shows.
The last three rows were settings of `Tuning` and `Outflow::suits`, and none was kept. The first two of them are within the spread of the runs, and the last lost 6% in reverse.

## What is next

- A third of the walk is now the copy of an adjoint's rows. Letting them leave between passes won all three pairs on the large block, by 1 to 6%, but [lost once before](avx2-sweeps.md). It needs longer runs, in a changing order.
- The models of `bench/suite` and AVX-512 were not timed on an idle machine.
