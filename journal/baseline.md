# The baseline

The tag `first-end-to-end` is commit `b58a97e`, the first on which the main job ran from start to
finish on compiled kernels. Later versions are measured against it.

```sh
ebbtide gradient coastal INPUTS --ranks 512 --memory 128MiB --out FILE --json --fresh
```

| | |
|---|---|
| Wait | 1,348 s |
| First pass | 232 s |
| Reverse pass | 1,109 s, with 31,486 steps repeated from 128 snapshots |
| Memory | 55.74 GiB planned; the worker's resident peak was 53.55 GiB |
| Error | misfit 5e-14; gradients 2.8e-12 at worst |
| Checksum | `b5f161e5d0ae6ea3ebd956264e66d0681d06947da2f2c698f1bf39516efefcbe` |

**These times are no yardstick.** The machine, a 32-core virtual Xeon, had a mean load average of 70,
and the job got 14 to 17 cores. To compare, run the tag again beside the newer commit.

## Before the tag

Commit `2524ed0` was the first to give a right gradient through the cluster. A full run of it was
stopped by hand after a minute, when another job had filled the memory. It and `2be8671` were then
timed in turn on an idle 32-core EPYC, on the main grid for 1,000 steps with 42 MiB a rank. The
checksums were equal.

| Seconds, three runs | `2524ed0` | `2be8671` |
|---|---|---|
| Plain forward run | 27.1, 26.2, 26.0 | 18.0, 16.9, 18.0 |
| First pass | 55.6, 55.5, 60.0 | 19.4, 19.0, 19.4 |
| Reverse pass | 75.1, 72.7, 79.6 | 70.8, 73.4, 74.4 |
| Steps repeated | 1,140 | 1,335 |
| Wait | 136.3, 132.1, 143.8 | 98.0, 96.7, 98.1 |

## After it

Commit `324e882` took 757 s with the Xeon nearly to itself, and its reverse pass 5.4 forward runs. That
is more than the profile below suggests (1.6 for repeats and about 2.3 for the adjoint), and more than
the 4.0 on the EPYC at 1,000 steps. The reverse pass began at about 30 ms a step and averaged 31. A test
that ran beside it, durable checkpoints, and reading 53 GiB of cold snapshots could each be the cause;
one run cannot tell them apart. The attempts to speed up the adjoint are in `kernel-scheduling.md`.

The tag then took turns with `fa2d5df` on an idle 32-core virtual EPYC with AVX2, on the main grid for
2,000 steps. The median wait was 1.5 times shorter.

| Seconds, three runs | The tag | `fa2d5df` |
|---|---|---|
| First pass | 39, 37, 40 | 19.9, 21.9, 22.5 |
| Reverse pass | 145, 140, 166 | 94, 100, 96 |
| Repeats for each step | 1.57 | 1.41 |
| Wait | 191, 184, 213 | 123, 131, 128 |

`docs/performance.md` compares it with `2bd40c6` for 1,000 steps, at 1.7 to 1.9 times. The two are not a
trend: 42 MiB was chosen to give the main job's recomputation, and `2bd40c6` repeats only 0.94 of its steps
in it, against the tag's 1.34.

## Where the time went at the tag

- Profiles of the tagged run put 68% of the first pass in kernels, and 82% of the reverse pass. The
  rest is halo copies and messages, which are slow because their data has left the cache. An adjoint
  step's kernels take about 2.5 times a forward step's.
- A tile's two kernels seldom run back to back, so each fetches the tile from memory: by count, twice
  the traffic of one sweep in place. That EPYC is short of bandwidth, and took 17 ms a step where its
  like takes 11 ms for hand-written C++. A wavefront across tiles is the largest gain in sight.
- Rank 0's gauge messages make its snapshots about 12% larger than any other's, and so set the
  schedule for all.
- Under that load, raising the worker's priority hardly raised its share of the cores. A guess, not
  tested: a thread that yields while it spins loses its core for a whole time slice, and no other
  thread takes the ranks queued behind it.
- On eight 4-core machines a step took 11 ms, against about 2 ms of arithmetic. The network decides.
