# The figures of 0.2.0, and of the build before it

The manual gave these while 0.2.0 was current. [Its method](../docs/performance.md) is unchanged.

## Version 0.2.0

These are of one AMD EPYC of 32 cores, in turn with 282d52d. The main job's grid runs for 800 steps from a saved program, with 512 ranks and
52 MiB a rank. The first run of each also compiles. The first three rows are from `ebbtide profile`, and the whole command's median time was 1.07 times as long.

| Figure | 282d52d | 0.2.0 | At commit |
|---|---|---|---|
| Wait, s | 43, 32, 32, 31 | 46, 37, 32, 31 | 36b7c47 |
| Reverse pass, s | 24.5, 23.4, 23.0, 23.1 | 25.8, 28.7, 24.6, 23.7 | 36b7c47 |
| Compiling, s | 4.2 | 8.1 | 36b7c47 |
| Reverse, in plain forward runs | 3.6, 3.5, 3.5, 3.5 | 4.2, 3.7, 3.7, 3.8 | 3106f26 |
| Tracing, s | 3.4, 3.7, 3.3 | 4.9, 5.1, 5.0 | An earlier one |

The whole main job was run once, at commit 35156ba. It took 929 s, was within 7.8e-13 of the known answer, and held 113 of its 128 MiB a rank.
Its reverse pass took 715 s and a plain forward run 163 s, so it took **4.4 forward runs, where 5 are promised**. No other machine has been measured with this version.
Some builds between the two [missed that promise](bugs/reverse-pass-over-five.md).

Models that are compared with one rank cost more. These waits are of commit 43412fa, on the same kind of machine and from an empty store.

| The wait on 16 ranks, s | 282d52d | 0.2.0 |
|---|---|---|
| Large groundwater | 3.5, 3.8, 4.3 | 7.8, 7.8, 7.9 |
| Large flood | 5.1, 5.0, 6.5 | 23, 23, 23 |

## The build before it, beside release 0.1.0

Each figure here is of the coastal model, with `--fresh` or an empty store, and the two builds took turns. They gave the
same misfit, and the later one's main gradient was within 8.3e-13 of the known answer.
The main job has 1024 x 1024 x 16 cells, 3.1 million parameters, 20,000 steps, 512 ranks and 128 MiB a rank.

| The wait for a gradient, s | Commit | Release 0.1.0 | That commit | Times as fast | Aim | Reverse, in plain forward runs |
|---|---|---|---|---|---|---|
| The main job on one Zen 5 of 32 cores, with AVX-512 | 79f302d | 400 | 337 | 1.19 | **2: missed** | 4.1 |
| Its grid for 2,400 steps and 52 MiB a rank, on one Zen 3 of 32 cores, with AVX2 | c12538f | 150, 136, 124 | 118, 115, 112 | 1.27, 1.19, 1.11 | **2: missed** | 3.8 to 4.0 |
| The main job on 32 machines of 8 cores | c12538f | 191, 177, 180 | 115, 98, 94 | 1.65, 1.80, 1.91 | **2.6: missed** | 2.2 to 2.4 |

The first row is one run of each, ten minutes apart, and the release has taken as little as 317 s on such a machine. The first two rows
include tracing and compiling. The last starts from saved programs.
That reverse pass was within the promise of 5 forward runs, but on one machine it missed the aim of 3.5.

These are of the same 32 machines, unless they say otherwise.

| What | Measured | Aim |
|---|---|---|
| The threads' time spent waiting | 40% | **under 20%: missed** |
| The gain from 4 to 8, 8 to 16 and 16 to 32 machines, for 2,400 steps | 1.35, 1.85, 1.64 | **1.7 each: missed twice** |
| A lost machine adds, over ten losses | median 9.8 s, worst 14.9 | **6 and 10: missed** |
| Durable checkpoints add | less than one run's noise | 3% |
| The worst of 100 small gradients with two losses, on four machines | 1.68 times the median | **1.5: missed** |
| A quarter of the grid on 93 machines of one core | 1.5 and 1.7 times as fast as the release | **3, on 500: missed** |

The journal has [every run on those machines](cluster-figures.md), [small cases and other models](other-models.md)
beside their peers, and what limits [the kernels](strips.md#where-the-limit-is) and [the network](hiding-the-crossing.md).
