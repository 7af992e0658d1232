# The speed of models besides the main job

## The problem

Most targets for small cases and other people's models had not been measured since the compiler was rebuilt.

Times are seconds of a gradient's two sweeps, on a virtual Zen 3 of 32 cores with AVX2. **AVX-512 was not timed.**
A peer took turns with Ebbtide on the same cores, after a first round that compiled. Each gradient was within
1e-8 of the peer's, or of another period's. Only the table of the expert had the machine to itself. Elsewhere other
cases ran on other cores, and equal runs differed by up to a half. Crates that do little in the sweeps had little optimising.

## The period

The rule was the longest period that fitted. These are medians of three runs at `fcb816b`, and of two on 512 ranks.

| Model, ranks, cores | As written | 2 | 3 | 4 | Chosen now |
|---|---|---|---|---|---|
| Coastal 64 x 32 x 16, 1, 1 | 0.32 | 0.33 | 0.33 | 0.31 | 1 |
| The same, seconds of tracing and compiling | 3 | 9 | 10 | 13 | |
| Coastal 256 x 256 x 16, 8, 8 | 3.03 | 2.46 | 2.25 | 2.58 | 2 |
| Coastal 200 x 150 x 10, 6, 6 | 2.23 | 1.71 | 1.82 | 2.08 | 2 |
| Coastal 424 x 300 x 5, 16, 16 | 2.15 | 1.60 | 1.63 | 1.69 | 2 |
| Coastal 128 x 128 x 16, 32, 1 | 1.55 | 1.89 | 2.00 | 1.88 | 1 |
| Salish Sea, 512, 32 | 2.6 | 2.0 | | 2.4 | 1 |
| The same flooded | 6.9 | 5.1 | | 4.3 | 1 |
| Heat 128 x 128, 16, 1 | 0.66 | 0.55 | 0.42 | 0.35 | 4 |
| Heat 512 x 512, 16, 1 | 1.01 | 0.89 | 0.63 | 0.72 | 4 |
| The same with a sum in each step, 1, 1 | 0.70 | 0.95 | 0.79 | 0.92 | 1 |

The cost model adds a step's operations on its shrinking frames, the state that a turn hands on, and its rounds
of messages. Its prices were set by hand from this table. That of a network is a guess, which keeps the main job at four.
`python bench/planning.py` times each period beside the chosen one.

The two rows on 512 ranks have under 1,024 columns a rank, and stay as written for the sake of memory. That costs
them 1.3 and 1.6 times.

**Grouping can still get a job refused that 0.1.0 ran.** These are the least budgets, in MiB:

| Model, ranks | 0.1.0 | Four steps | Now |
|---|---|---|---|
| Coastal 64 x 32 x 16, 1 | 12.98 | 16.1 | 13.05 |
| Coastal 256 x 256 x 16, 8 | 53.5 | 66.5 | 50.3 |
| Coastal 128 x 128 x 16, 8 | 17.1 | 22.2 | 16.3 |
| Coastal 128 x 128 x 16, 32 | 4.6 | 9.9 | 4.0 |
| Coastal 512 x 512 x 16, 128 | 15.0 | | **19.7** |
| Heat 512 x 512, 4 | 11.8 | 12.5 | **12.8** |
| Heat 128 x 128, 16 | 0.43 | 0.66 | **0.64** |

Falling back to the written loop on a small budget was rejected: a group's gradient differs by rounding, and P2
says that a budget changes no bit. Even two steps take more than 0.1.0 did for heat, so the only other way is never to
group. The refusal therefore names `exchange_every=1`.

## Against the expert

The release ran before and after each row. Its coastal model is grouped by hand, and today's is written plainly.
The expert has the better of 20 snapshots and all of them. This is commit `8d57867`.

| Grid, ranks | 0.1.0 | Now | The expert | Times as fast | Forward | `forward.cpp` | Times as fast |
|---|---|---|---|---|---|---|---|
| A, 1 | 0.31, 0.31, 0.34 | 0.32, 0.30, 0.31 | 0.33, 0.34, 0.34 | 1.1 | 0.072, 0.076, 0.067 | 0.044, 0.045, 0.059 | 0.6 |
| B, 8 | 2.68, 2.71, 2.74 | 2.25, 1.76, 2.11 | 2.05, 2.10, 2.17 | 1.0 | 0.47, 0.48, 0.49 | 0.48, 0.24, 0.32 | 0.7 |
| 200 x 150 x 10, 6 | 1.91, 1.87, 1.89 | 1.33, 1.47, 1.21 | 1.51, 1.15, 1.15 | 0.9 | 0.36, 0.33, 0.25 | 0.23, 0.23, 0.18 | 0.7 |

Beside other work, the last grid once took 2.5 to 3.0 against the expert's 1.2 to 2.5, and 424 x 300 x 5 on 16 ranks took
1.8 to 2.1 against 2.1 to 2.3. **The aims of 2 and of 1 are missed.** Most of the time is in the kernels, and no period moves
it far. [Their own limit](strips.md#where-the-limit-is) applies.

## Against `jax.jit`

Veros's routines are those of [the layouts](layouts.md). The shallow-water example of mpi4jax ran 400 steps at its
own size on one rank, with its messages mapped to ours, and to nothing for JAX. "Before" ran after "now", on the same core.

| One core | Before | Now | JAX | Times as fast |
|---|---|---|---|---|
| Veros, isoneutral | | 0.84, 0.84, 0.97 | 4.5, 4.8, 4.9 | 5.7 |
| Veros, superbee | 0.23, 0.24, 0.25 | 0.26, 0.38, 0.27 | 1.16, 1.30, 1.17 | **4.3** |
| Veros, turbulent energy | 0.47, 0.43, 0.43 | 0.38, 0.42, 0.45 | 1.64, 1.74, 1.78 | **4.2** |
| Veros, momentum | 0.51, 0.52, 0.52 | 0.35, 0.33, 0.36 | 1.42, 1.15, 1.36 | **3.9** |
| Shallow water | 2.15, 2.24, 2.23 | 1.85, 1.91, 2.09 | 3.47, 3.12, 3.04 | **1.6** |

Three changes lie between the columns, and were not timed apart. Superbee gained nothing, or lost.

- A factor that is made from one layered array is made in the loop. One with layers but a single row is not, since
  its own small kernel had cut the momentum step's in two.
- Work sinks four ways, eagerly or not and past waits or not, and the least traffic wins. Momentum's kernels write
  16 arrays for a step and its adjoint, where they wrote 32. Cutting takes four tries in place of one.
- Adding to a box adds -0 outside it, so the base's cotangent is handed on and not copied.

What is left is traffic. Veros's forward kernels read 16 to 20 layered arrays of 0.7 MB, and masks are stored as floats.
Shallow water's twelve exchanges by hand part its step into seven kernels. No rearranged form of Veros was built.

| Example | Small: ours, JAX | Times as fast | Large, on 8 cores: ours, JAX | Times as fast |
|---|---|---|---|---|
| drifters | 0.060, 0.27 | 4.4 | 4.1, 7.3 | **1.8** |
| groundwater | 0.50, 0.53 | **1.1** | 2.0, 13.7 | 7.0 |
| flood | 0.46, 1.39 | 3.0 | 4.7, 28.6 | 6.1 |
| channel | 0.78, 4.4 | 5.6 | the two together ran past our 170 s | |
| coupled | 0.129, 0.182 | **1.4** | 1.3, 3.3 | **2.5** |

Small cases are medians of three, and large ones are of one or two runs. Small groundwater had been 1.4 before its solver was pipelined.

## Land

The Salish Sea took 1.7, 1.8 and 2.8 s on 64, 256 and 512 ranks, and flooded it took 4.3, 3.7 and 7.5: 40%, 48% and 38%.
Best against best is **47%, where the aim is 35%**. These are the vectors that a kernel would compute, over the grid's:

| Ranks | Whole tiles | Each row cut to its water | No vector that is all land |
|---|---|---|---|
| 64 | 0.54 | 0.44 | 0.41 |
| 256 | 0.56 | 0.50 | 0.49 |

So cutting rows would save a fifth on 64 ranks and a tenth on 256, which gives about 38% at best. It needs bounds for each row in the
emitter, and a promise that the cells skipped do not matter. It was not built.

## The estimate of the reverse pass

On 41 runs the old estimate was 24% low on the mean, with a spread (the root mean square of the log ratio) of 0.34. We fitted prices to them:

| Prices fitted | Spread |
|---|---|
| A stored state | 0.24 |
| And an adjoint's operations | 0.19 |
| **And the terms of exact sums** | **0.16** |
| And shifts in kernels | 0.14 |

The last would have raised the price of a forward step, and so changed schedules. Reading the disk level was added afterwards.
Of 42 later runs, 31 were within 25%. Eight were high, the worst being grouped heat at 3.9 for 2.3. The worst that was low is a
diffusion with `waitany` on its least budget and 8 cores, at 5.1 for 7.4. All five runs that passed 5 were estimated over 4, where `plan` now warns.

## Before the first step

Tracing and compiling took 2 s for A and 3 for B, against the release's 2 to 3 and 4. Veros's isoneutral routine took 12 against 12, and its
momentum 4 against 3. Planning 200 time loops takes under 2 s.
**Tracing the large groundwater example took 28 s, where the release took 0.3.** The time is the interpreter's, in the trial of its misfit against one rank.
[Cutting its solver short](shared-terms.md) has since brought that to 2 or 3 s.
