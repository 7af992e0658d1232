# The first release's figures

These are of release 0.1.0 (ecb15ab), or of the commit that each names. The peers are described in
[the manual](../docs/performance.md).

## The main job

1024 x 1024 x 16 cells, 3.1 million parameters, 20,000 steps, 512 ranks and 128 MiB a rank, with
durable checkpoints, on an otherwise idle 32-core virtual EPYC (Zen 5). Each column is one run from an empty
store, followed by the peers'. The host was slower during the second, as the C++ program shows.

| | 8fbd431 | b435b73 | Aim |
|---|---|---|---|
| **Wait for the saved gradient, s** | **317** | **339** | |
| First pass, s | 72.6 | 70.8 | |
| Reverse pass, which repeats 24,252 steps, s | 239 | 261 | |
| Outside the sweeps, with tracing and compiling, s | 5.2 | 7.7 | 10 |
| A plain forward run, s | 54.8 | 60.5 | |
| The C++ forward run, s | 99 | 163 | |
| Times as fast as that | 1.8 | 2.7 | 1.5 |
| The expert's gradient at the same memory, s | not run | 662 | |
| Times as fast as that: the wait, and the sweeps alone | | 1.95, 2.0 | **2: just missed** |
| Reverse pass, in plain forward runs | 4.4 | 4.3 | at most 5; **3.5 is missed** |
| Worst error against the known answer | 2.7e-12 | 2.7e-12 | |

The ranks' budget is 64 GiB. The plan took 60.0, and 57.9 were resident, with 0.9 more in the node and
client. The fullest rank was planned 127.4 MiB, and held 121.6.

The kernels are bound by arithmetic, not memory. A cell takes 127 operations for a step, and 340 for its adjoint,
and a core does about one vector operation a cycle, of the four that it could. Even a gradient with no repeated
step would thus take some 3 forward runs. [The journal](kernel-scheduling.md) has what was tried.

## Small cases, beside other tools

A is 64 x 32 x 16 on one rank, and B is 256 x 256 x 16 on eight, with a core for each rank and 200 steps, on
the same machine. Times are seconds, without compiling, and a gradient's are of its two sweeps. Each peer took
turns with Ebbtide, and has its best setting, except that the expert's B was tried only with 20 snapshots.

| | Commit | Ebbtide | The peer | Times as fast | Aim |
|---|---|---|---|---|---|
| Gradient, A, against JAX | 8fbd431 | 0.158, 0.118, 0.105 | 0.520, 0.482, 0.513 | 4.4 | **10: missed** |
| Gradient, B, against JAX | 8fbd431 | 0.797, 0.690, 0.692 | 4.86, 4.47, 4.46 | 6.5 | **10: missed** |
| Gradient, A, against the expert | b435b73 | 0.188, 0.146, 0.134 | 0.130, 0.138, 0.136 | 0.9 | **2: missed** |
| Gradient, B, against the expert | b435b73 | 1.18, 1.30, 1.24 | 0.932, 0.819, 0.795 | 0.7 | **2: missed** |
| Forward, A, against C++ (medians) | 8fbd431 | 0.022 | 0.0137 | 0.61 | **0.83: missed** |
| Forward, B, against C++ (medians) | 8fbd431 | 0.155 | 0.078 | 0.51 | **0.83: missed** |

Ebbtide's times include its first touch of memory, and the peers' follow a warm-up. Why B took longer at the
later commit is not known: the host was slower then, and the two commits were not timed in turn.

## Across machines

These are virtual EPYC machines of 8 cores, whose traffic goes through tunnels on those same cores.
Their speeds vary from one machine and one hour to the next.

### The main job on 256 cores

Commit 1c93468 with [early repeats](early-repeats.md), on 32 machines with one to spare, from a
saved program and with `--fresh`. The least round trip was about 2 ms.

| | Three runs, s | Aim |
|---|---|---|
| **Wait for the saved gradient** | not recorded, **121.1, 118.4** | **120: met once, missed once** |
| First pass | 40.3, 38.9, 36.1 | |
| Reverse pass, which repeats 25,722 steps | 76.8, 80.7, 79.4 | |
| A plain forward run, straight after a gradient | 36.4, 34.3 (two runs) | |
| Reverse pass, in the quicker plain run | **2.2 to 2.4** | **2: missed** |
| A lost machine adds, over 6 losses | median 11.8, **worst 20.5** | 15: missed once |

The first run also planned and compiled, which takes some 6 s more, so it too was over 120 s. Every gradient
had the same checksum, and was within 8.1e-13 of the known answer. For `bench/losses.py`, a machine was cut
off every 28 s and came back with an empty disk; the whole run took 184.6 s. The second run above is that
benchmark's unbroken one.

### The network's limit

The job crosses the network once in two steps, and repeats steps from kept payloads while its cotangents
travel. `bench/network.py` makes machines trade bytes with four neighbours, and do nothing else. Its
figures are from another set of such machines.

| For two steps | One machine sent | Bare exchange | The job |
|---|---|---|---|
| Next to nothing | | 1.0 ms | |
| Plain forward run | about 120 kB | 2.0 ms for 131 kB | 3.4 to 3.6 ms |
| Reverse pass, with checkpoints | about 350 kB | 2.2 ms for 262 kB, 3.5 for 524 | 7.7 to 8.1 ms |

A cotangent takes over twice the bytes of a halo, because it compresses less. In a profile of 2,000
steps, threads waited for two thirds of the first pass and 56% of the reverse pass. So the network still
sets the pace.

### Scaling

![Times on 1 to 64 machines](../docs/pictures/scaling.png)

`bench/scaling.py` at commit 77e7bed: 2,000 steps with 36 MiB a rank, each answer checked against one
machine's. With a fixed tile of 64 x 32 x 16, the reverse pass keeps twice the forward run's efficiency.
Times are the median, and in brackets the worst, of three runs.

| Machines, with 8 ranks each | 1 | 2 | 8 | 32 | 64 |
|---|---|---|---|---|---|
| Plain forward run, s | 0.49 (0.61) | 2.15 (2.29) | 2.54 (2.79) | 3.31 (3.41) | 3.30 (3.45) |
| Its efficiency | 100% | 23% | 19% | 15% | 15% |
| Reverse pass, s | 2.36 (3.49) | 5.37 (5.46) | 5.95 (6.61) | 6.76 (7.13) | 7.76 (7.76) |
| Its efficiency | 100% | 44% | 40% | 35% | 30% |

With a fixed grid, the planner was offered all 64 machines. Each row gives the wait in two runs.

| Grid and ranks | The planner took | Wait, s | With a core for each rank, s |
|---|---|---|---|
| 128 x 64 on 64 | 1 | 3.8, 4.1 | 9.4, 9.0 |
| 256 x 256 on 128 | 6 | 12.0, 13.7 | 11.5, 12.6 |
| 1024 x 1024 on 512 | 46 | 15.0, 15.7 | 17.3 (with compiling), 13.9 |

### What durable checkpoints add

`bench/checkpoints.py` ran the main job at commit b435b73, on 32 such machines with none to spare. With 21 to 23
checkpoints it took 127.6, 120.5 and 127.6 s, and with none 116.3, 113.0 and 118.4. They add **7.7%, which
misses the aim of 5%**. Rarer ones would make a lost machine cost more, and that aim too is barely met.

## Outside the sweeps

`python bench/waits.py` times a gradient by the caller's clock, less its two sweeps, and checks it
against a run on one rank. Small is case A. Large is the main job's grid on 512 ranks, for 6 steps.
Every job has new parameter values.

| | The model | The cluster | Aim |
|---|---|---|---|
| New | is traced, planned and compiled. Rust and HTTP start from a saved program. | is embedded, with an empty store | 10 s |
| Traced | is a saved program or a `TracedModel`, which this store has run before | is embedded, and starts and ends with the job | 2 s |
| Warm | is the same | is running | 0.3 s for a small job |

These are seconds: the median, and in brackets the worst, at commit 8fbd431 on the idle machine of the main job.
HTTP's times leave out starting the cluster, and Python's and HTTP's the files. **From the command line and Rust,
the large traced job just missed its aim.** In that commit it was planned again each time; the cache that now
spares it has not been timed.

| Job | Interface | New | Traced | Warm |
|---|---|---|---|---|
| small | command | 0.75 (0.75) | 0.16 (0.17) | 0.04 (0.05) |
| small | python | 0.60 (0.61) | 0.15 (0.16) | 0.03 (0.04) |
| small | rust | 0.58 (0.58) | 0.16 (0.16) | 0.04 (0.04) |
| small | http | 0.57 (0.62) | 0.14 (0.15) | 0.04 (0.04) |
| large | command | 5.22 (5.43) | 2.02 (2.12) | 0.63 (0.63) |
| large | python | 4.46 (4.67) | 1.82 (1.84) | 0.54 (0.60) |
| large | rust | 3.75 (3.83) | 2.07 (2.09) | 0.65 (0.66) |
| large | http | 3.43 (3.43) | 1.74 (1.77) | 0.45 (0.48) |

The store keeps a compiled job and its kernels for as long as it keeps the program, which is an hour after its last use, unless
the disk is nearly full. They are reused for the same program, `wrt` and build, on any machines and with any budget.
The first job of a saved program still compiles.
[`ebbtide profile`](../docs/profiling.md) shows each stage of any job.

## Other models

`python bench/examples.py` times each [example](../docs/examples.md) beside its `jax.jit` version on the same
cores, with one rank for each core, and checks that the gradients agree. Compiling is left out on both
sides. Ebbtide has 4 GiB in all, and JAX no limit. The wait is the whole `eb.gradient` call on a warm
cluster. The aims are twice JAX's speed for a gradient, and a reverse pass within 5 forward runs.

Times are seconds: the median, and in brackets the worst, of three runs that took turns with JAX's.
They are of commit e8633ea, on an idle 32-core virtual EPYC with AVX2. The four small cases ran at once,
on separate cores. **Small groundwater, small coupled and large drifters miss the first aim**, and small
flood only just meets it. All meet the second.

| Example | Size | Cores | Forward | JAX forward | Gradient | JAX gradient | Wait | Times as fast | Reverse, in forward runs |
|---|---|---|---|---|---|---|---|---|---|
| drifters | small | 1 | 0.016 (0.018) | 0.013 (0.022) | 0.053 (0.058) | 0.220 (0.221) | 0.099 (0.102) | 4.2 | 2.1 |
| groundwater | small | 1 | 0.206 (0.207) | 0.269 (0.278) | 0.414 (0.417) | 0.538 (0.584) | 0.455 (0.461) | **1.3** | 1.0 |
| flood | small | 1 | 0.139 (0.146) | 0.196 (0.203) | 0.516 (0.548) | 1.037 (1.041) | 0.561 (0.590) | 2.0 | 2.7 |
| coupled | small | 1 | 0.031 (0.031) | 0.020 (0.021) | 0.121 (0.148) | 0.170 (0.205) | 0.160 (0.190) | **1.4** | 2.8 |
| drifters | large | 8 | 0.898 (1.182) | 0.788 (0.857) | 3.008 (3.429) | 4.865 (4.875) | 3.354 (3.819) | **1.6** | 2.3 |
| groundwater | large | 8 | 0.423 (0.442) | 6.991 (7.096) | 0.736 (1.016) | 13.109 (15.045) | 0.941 (1.229) | 17.8 | 0.9 |
| flood | large | 8 | 0.953 (1.062) | 3.497 (3.741) | 4.337 (4.400) | 24.168 (24.288) | 4.603 (4.708) | 5.6 | 3.2 |
| coupled | large | 8 | 0.212 (0.219) | 0.618 (0.627) | 0.910 (1.050) | 2.111 (2.326) | 1.149 (1.345) | 2.3 | 3.4 |

Most of the drifters' work is on two ranks, and so on two cores. The last row is of commit 2bd40c6, with
one other core busy. **It does not meet the aim reliably**: at 8fbd431 our times were much the same, but JAX
took 1.4 to 1.6 s, which gave 1.3 to 1.8.

### Time before the first step

`python bench/growth.py` compares the coastal physics with two models that have ten times its
operations, on one core with 4 ranks. Brackets give the ratio to the first row. Each time is the least
of three, but for a single cold build by `rustc`. This is commit 2bd40c6 on the same kind of machine, with
eight other cores busy for part of the run. **Fusing the ten seas grows faster than the model**, though
compiling as a whole does not.

| Model | Trace | Differentiate and plan | Fuse | rustc |
|---|---|---|---|---|
| coastal | 0.016 (1.0) | 0.019 (1.0) | 0.134 (1.0) | 4.240 (1.0) |
| ten seas | 0.071 (4.3) | 0.191 (10.0) | 2.907 (21.7) | 27.565 (6.5) |
| ten sub-steps | 0.081 (4.9) | 0.122 (6.4) | 0.643 (4.8) | 14.992 (3.5) |

## Untuned grids

`python bench/coasts.py` runs the coastal model on grids that it was not tuned to, and checks each answer
against another number of ranks. Times are the sweeps', in core-nanoseconds for one step of one wet cell.
Each is one run of commit 2bd40c6, on an idle 32-core virtual EPYC that has no AVX-512. The first row has
the main job's tiles. The last two columns are for AVX2, and idle is the share of the threads' time spent waiting.

| Grid | Ranks | Forward, AVX2 | Gradient, AVX2 | Forward, SSE2 | Gradient, SSE2 | Reverse, in forward runs | Idle |
|---|---|---|---|---|---|---|---|
| 512 x 512 x 16 | 128 | 24.7 | 113 | 36.6 | 158 | 3.4 | 1% |
| 333 x 517 x 7 | 37 | 35.3 | 142 | 54.0 | 231 | 3.1 | 23% |
| 700 x 300 x 40 | 96 | 28.7 | 143 | 36.0 | 167 | 3.9 | 2% |
| 1500 x 900 x 3 | 200 | 25.8 | 113 | 37.9 | 179 | 3.3 | 1% |
| 97 x 61 x 11 | 5 | 18.0 | 83 | 27.2 | 142 | 3.5 | 9% |
| 2048 x 64 x 16 | 64 | 27.3 | 110 | 33.0 | 154 | 3.1 | 3% |

With AVX2, the worst gradients cost 1.3 times the first row's. One has 40 layers, and the other has 37 ranks,
which do not share out evenly over 32 cores.

## Real coasts

With `--coast FILE`, the same script takes a real sea bed, and then the same grid with its land flooded.
The Salish Sea has 898 x 398 columns, of which 23% are wet, and is run with 16 layers for 300 steps. The
machine and units are those above, with AVX2. There were two runs, and the first had less of its host's time.

| Sea bed | Ranks | Forward | Gradient | Reverse, in forward runs | Idle | Slowest rank, over the mean |
|---|---|---|---|---|---|---|
| Salish Sea | 512 | 110, 87 | 622, 477 | 4.2, 3.9 | 2%, 1% | 1.6, 1.3 |
| Flooded | 512 | 47, 39 | 219, 175 | 3.5, 3.3 | 1%, 1% | 1.2, 1.3 |
| Salish Sea | 32 | 138, 105 | 645, 572 | 3.7, 4.4 | 33%, 34% | 1.1, 1.3 |
| Flooded | 32 | 31, 24 | 181, 151 | 4.6, **5.1** | 36%, 36% | 1.2, 1.4 |

**Time is not in proportion to the wet cells.** On 512 ranks the coast's gradient takes about 64% of the flooded
grid's time, where 23% of the cells are wet, and 50% of an even 32 x 16 set of tiles. On 32 ranks it takes about 85%.
The likely cause is that a tile is a rectangle, and its land and halo cost as much as its water.

Cores are evenly loaded with 512 ranks. **With one rank for each core they wait for a third of the time**, with
or without land.

## Since the first whole run

The tag `first-end-to-end` took turns with commit 2bd40c6, on an idle 32-core virtual EPYC with AVX2. The job
was the main job's grid and ranks, for 1,000 steps with 42 MiB a rank. Each run began with an empty `--dir`, so
its wait includes tracing and compiling. The first pair had less of its host's time.

| Three runs | `first-end-to-end` | 2bd40c6 | Times as fast |
|---|---|---|---|
| **Wait, s** | 112.2, 100.8, 91.1 | 65.3, 51.9, 53.2 | **1.7, 1.9, 1.7** |
| First pass, s | 25.1, 20.7, 17.1 | 12.4, 10.0, 10.5 | 2.0, 2.1, 1.6 |
| Reverse pass, s | 77.9, 72.1, 67.7 | 41.6, 33.5, 34.0 | 1.9, 2.2, 2.0 |
| Outside the sweeps, s | 9.2, 8.0, 6.4 | 11.3, 8.4, 8.8 | 0.8, 0.9, 0.7 |
| Steps repeated | 1,335 | 936 | |
| Memory of the fullest rank, MiB | 32.8 | 33.5 | |

The misfits are equal, and the gradients differ by 8e-14. Part of the gain is from repeating fewer steps than
the main job does for its length. [The journal](baseline.md) has a comparison with more repeats.
