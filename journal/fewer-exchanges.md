# One exchange for two steps

## The problem

On an idle 32-core EPYC (Zen 5), a step of the main job took 8 ms, and its adjoint 27. The same
kernels on one cached tile came to 1.7 and 7 ms for the whole grid. Memory gave 122 GB/s for updating
in place, and a step moved nine arrays of 125 MB: two exchanges part it into two kernels, which seldom
run back to back. A cluster paid two crossings of the network for every step.

## The options

| Option | Outcome |
|---|---|
| A wavefront of whole tiles, with ranks dealt round the threads | Not built. A tile waits for eight neighbours, so cutting the traffic to a third needs about 4.5 MB of cache a thread. This machine had about 5, and many have 1. |
| Edges first, then the interior fused with the next kernel | Not built. Edge columns touch a quarter of a tile's cache lines. |
| A wide halo, and `when(n % k == 0, exchange)` | Not built. Every step computes the whole padded tile, and each is stored: by count, 8.3 forward steps of work for a step of the gradient, against 6.5. |
| **A wide halo, with several steps as the loop's body** | Chosen. The steps make one kernel, whose regions shrink from step to step, and there are half as many states to store. |

The engine could not do this unasked. It would have to know that a rank's program computes, in its
halo, what a neighbour's computes in its tile. `Grid` can check that while tracing, so the feature is
the library's. All that the engine learned is that a loop's body may stand for several steps.

A wrong halo would be a silently wrong answer, so the library walks back from the state and refuses
what it cannot vouch for. The same walk gives the cells that must be sent. With all of a halo of 3,
a step would send 1.5 times the bytes that it did; with only those, by count, 1.08 times.

## How many steps

One tile's kernels, cold, on 16 threads. Nanoseconds a step for a vector of the tile's own cells, on a
loaded machine, one run each:

| Steps an exchange | Tile | Forward | Adjoint |
|---|---|---|---|
| 1 | 68 x 27 | 83 | 234 |
| 2 | 66 x 27 | 49, 51 | 184, 181 |
| 3 | 64 x 29 | 58 | 194 |

Three is no better than two, compiles for longer, and its adjoint passes the limit on a kernel's
length. Two costs a snapshot 29% more than a halo of 1 did, and its adjoint repeats most of the
body. But the main job has 10,000 states to reach in place of 20,000, so its repeats fell from 1.59
to 1.19 a step.

An idle 32-core EPYC with AVX2 ran the main grid for 1,000 steps, before (`8937f12`) and after
(`0177a64`), in turn. A third run after the change is left out, since it resumed a killed job.

| Seconds | Before | After |
|---|---|---|
| Plain forward run | 18.1, 14.8, 15.3 | 9.5, 9.5, 8.2 |
| First pass | 20.7, 15.9, 16.7 | 10.8, 9.8 |
| Reverse pass | 64.2, 54.7, 57.5 | 35.6, 34.4 |

## What else it needed

- **Rank 0 set the schedule.** It collects the gauges, and kept 756 small arrays with each state: 92
  snapshots. Receiving in a loop gave 110, and giving rank 0 the smallest tile 125.
- **Rank 0's own gauges** made its adjoint compute the first step before a branch, which parted the
  kernel and passed 36 arrays through memory. It now sends them to itself, so they are kept.
- **Padded rows of whole cache lines** gained nothing in the cache (429 cycles against 428 to 437), and
  5 to 10% cold. The tiling now prefers them.

## What failed

**Reading the last velocities from the next state** (`dba0271`), in place of solving for them again,
needs a promise in the IR that a halo holds what was computed. It removed 87 of the adjoint's 707
operations and read two more arrays: 526 cycles against 537, then 437 and 441 against 434.
A [second try](adjoint-arithmetic.md#the-last-state-taken-out-again) was in one release.
