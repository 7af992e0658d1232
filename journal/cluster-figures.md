# The speed targets, on real machines

Commit c12538f ("new") against the release, ecb15ab ("base"). Every run on more than one machine is here.

## Method

The machines were 33 virtual EPYC machines of 8 cores, whose traffic goes through tunnels on those same cores. Jobs had 32, and
one was spare. One of the 33 also ran the client. Both builds' nodes stayed up side by side, and one job ran at a time.
Jobs came from saved programs, with `--fresh` and default settings, but for `--memory` and `--machines`. The main job had 128 MiB a rank, and the
short one, which is the same grid for 2,400 steps, had 44. The wait is the command's `total_s`.

**These hosts were slow.** The release took 177 to 180 s here, where it once took 119 s, so only ratios carry over.

Each build gave one checksum for each job, on any number of machines and with any losses. The two builds' misfits were equal to the
last digit. The new build's main gradient was within 8.3e-13 of the known answer. No run failed.

## The main job

In the order in which they ran, in seconds. Both clusters had run one short job before.

| Run | Wait | First pass | Reverse | Steps repeated | Note |
|---|---|---|---|---|---|
| base | 190.8 | 56.7 | 123.3 | 25,722 | The cluster's first main job |
| new | 115.4 | 28.8 | 69.0 | 20,400 | The cluster's first main job; it moved its ranks once |
| base | 176.6 | 56.6 | 117.7 | 25,722 | |
| new | 98.1 | 27.4 | 68.2 | 20,212 | |
| base | 179.8 | 55.5 | 122.6 | 25,722 | |
| new | 94.2 | 26.8 | 65.3 | 20,212 | |
| new, no checkpoints | 100.9 | 27.3 | 65.8 | 20,212 | Planned again |
| new, the planner's choice | 99.9 | 26.2 | 64.0 | 20,212 | Planned again; it took 32 of 33 |
| new, a plain forward run | 32.9 | 28.7 | | | Planned again |
| new, by `profile` | 95.5 | 26.9 | 65.8 | 20,212 | |
| new, by `bench/losses.py`, unbroken | 101.0 | | | 20,212 | 4 s passed before it was queued, for an unknown reason |

A change of settings prepares the job again, which cost a gradient 6 to 8 s, so those rows are compared by their sweeps.

| What | Measured | Aim |
|---|---|---|
| Times as fast as the release, by adjacent runs | 1.65, 1.80, 1.91 | **2.6, or 45 s: missed** |
| Threads' time in kernels, other work and waiting | 48.3%, 11.3%, 40.4% | **under 20% waiting: missed** |
| The planner's choice | The same 32 machines, and 90.2 s of sweeps against 92.1 to 95.6 | within 10%; fewer machines were not tried on this job |
| Checkpoints add | Sweeps of 93.1 s without, against 92.1 just before and 90.2 just after | 3%; lost in the noise of one run |
| The reverse pass, in plain forward runs | 2.2 to 2.4 | within P6's 5 |

Threads waited for 56% of the first pass, 46% of the recomputation and 28% of the adjoint. The slowest machine was busy for 73% of the time, and the
idlest for 35%. Kernels and other work alone come to 55 s a thread, so with no waiting at all these hosts would miss 45 s. The ratio of 2.6 needs 69 s,
and so about 11 s of waiting in place of 37. The 35 checkpoints took 0.33 s to agree and 0.88 s of writing in the background.

## Losses

`bench/losses.py`, once. Every 17 s a machine was cut off from the network, and 8 s later it came back with an empty disk. The second was the job's lead, and none was a
controller. The run took 193.4 s against 101.0, and repeated 41,888 steps against 20,212. Each loss made one recovery, and there was no false alarm.

| At, s | 11 | 27 | 45 | 62 | 78 | 96 | 113 | 130 | 147 | 164 |
|---|---|---|---|---|---|---|---|---|---|---|
| Sweep | first | first | reverse | reverse | reverse | reverse | reverse | reverse | reverse | reverse |
| Stalled, s | 3.6 | 5.6 | 10.4 | 5.5 | 6.2 | 1.2 | 6.2 | 8.9 | 5.2 | 4.0 |
| Added, s | 0.5 | 4.8 | 10.9 | 9.3 | 11.3 | 9.9 | 8.9 | 12.3 | 9.6 | 14.9 |

**The median is 9.8 s and the worst 14.9, so 6 and 10 are missed.** The unbroken run began about 4 s late, so the first loss really added
about 4.5 s. The logs show each restart some 2 s after its cut. The release was not timed with losses on these hosts.

## From 4 to 32 machines

The short job with the new build, in seconds. The clusters of 4, 8 and 16 ran at the same time, on separate machines from among the 33.

| Machines | Warm-up: first pass + reverse | First pass + reverse | Wait | Plain forward sweep | Gain of the doubling: gradient, plain | Reverse, in plain runs |
|---|---|---|---|---|---|---|
| 4 | 13.9 + 42.5 | 10.9 + 42.8, 11.5 + 40.6 | 55.4, 54.9 | 11.5, 11.4 | | 3.6 |
| 8 | 9.0 + 28.8 | 8.4 + 33.1, 8.5 + 28.5 | 44.1, 38.9 | 9.0, 8.4 | **1.35**, 1.32 | 3.5 |
| 16 | 5.2 + 16.9 | 6.0 + 15.2, 5.1 + 16.1 | 23.1, 22.8 | 4.6, 5.5 | 1.85, 1.73 | 3.1 |
| 32 | 4.4 + 9.7 | 3.7 + 9.0, 3.5 + 9.6 | 14.9, 15.2 | 3.4, 3.9 | **1.64**, 1.37 | 2.5 |

**Two of the three doublings miss 1.7.** Eight times the machines give 4.1 times the speed, or 1.6 for each doubling. Each size had different machines,
and their speeds differ, so the single steps are less sure than their product. The reverse pass scales better than the plain run. 64 machines were not tried.
The two builds' very first short jobs ran at the same time on the 32, and both waited 47 s; they only served to compile.

## A series

`bench/series.py`, once, with 100 gradients of 256 x 128 x 16 cells, 16 ranks and 4,000 steps, on four other machines of 4 cores and a spare. Two machines, both controllers
at the time, were cut off for 16 s and came back empty.

The median was 12.4 s, and the two with a loss took 20.9 and 18.3. **The worst is 1.68 times the median, which misses 1.5.** The others took 10.0 to 15.6 s: about 10.5 at first, 14.5
in the middle and 12 at the end. In one look during the slow stretch, a machine held a seat but no ranks while the spare stood idle. Whether that caused the slow stretch is not known.

## Machines of one core

**500 machines were not tried**, for want of core-hours. Of 136 that were asked for, 93 started. They ran a quarter of the main grid, with 128 ranks of
44 MiB, for 2,400 steps. So many held two ranks, and the times for a step cannot be set beside the release's 14.8 ms on 500, or the aim of 5.
The client had a machine of its own. The new build's program for this job was traced with the Python sources of 633e452.

| Run | Wait, s | First pass + reverse, s | ms a step | Moves |
|---|---|---|---|---|
| base, the cluster's first | 74.3 | 19.8 + 25.2 | 18.7 | |
| new, the cluster's first | 62.5 | 7.9 + 22.1 | 12.5 | 2 |
| base | 51.1 | 19.9 + 28.7 | 20.2 | |
| new | 37.6 | 7.5 + 25.0 | 13.6 | 2 |
| base | 49.1 | 18.4 + 28.2 | 19.4 | |
| new | 30.8 | 7.3 + 20.5 | 11.6 | 1 |
| new, the planner's choice, which was all 93 | 51.4 | 7.4 + 20.6 | 11.6 | 1 |
| new, by `profile` | 25.7 | 7.6 + 15.4 | 9.6 | 0 |

The sweeps are 1.49 and 1.67 times as fast as the release's, where **the aim implies 3**. In the profile, 68 machines held ranks, and their threads
spent 25% in kernels, 14% in other work and 61% waiting. No machine was taken for lost. But four of the five jobs moved their ranks, and the one that did not was the
quickest; whether moving cost that time, or had at last found a good deal, is not known. The planner's run spent 23 s outside the sweeps, where the run before it spent 3.
