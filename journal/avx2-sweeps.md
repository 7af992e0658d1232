# A last search for speed with AVX2

## The problem

The main job should be twice as fast as release 01e2a2c. On 32 idle Zen 3 cores, its grid ran for 2,400 steps with 52 MiB a rank, in turn, with nothing cached. All gradients agreed within 3e-13.

| Seconds | The wait | First pass + reverse |
|---|---|---|
| 01e2a2c | 124.4, 105.5, 103.3 | 21.0 + 84.6, 18.2 + 69.6, 18.0 + 67.6 |
| 41bc8be3 with `--plain-ranks` | 121.6, 108.1, 103.7 | 21.2 + 81.3, 18.2 + 71.9, 17.3 + 68.1 |
| 41bc8be3, as a block | 81.7, 67.2, 64.2 | 18.7 + 58.1, 12.5 + 50.3, 12.1 + 47.7 |

So the wait gained 1.52 to 1.61, and the sweeps 1.38 to 1.43. Plain ranks were within 3% of the release, either way.

## How it was measured

Figures are nanoseconds of a thread's tasks for one step of 8 columns and 16 layers, on those 32 cores. The main grid ran for 60 steps. Up to twelve variants took turns by the sweep, and each figure is a median over sweeps that touched no new buffer.
Equal variants differed by up to 5% in the adjoint, and by 5% in a repeated step, once 13%. The first pass had too few such sweeps to tell anything. Only another formula for the pressure changed the checksum.

**The roofline.** The model's additions alone need 290 ns forward and 525 in reverse. The stages took 1,300 and 3,100 with [no traffic to memory or rings](a-blocks-time.md). They take about 1,900 and 4,900.

## What was kept

Stages stream stored rows out between their passes. With AVX2 that had lost, and was off. That was measured before [rows lay by whole vectors](narrow-rows.md), and it now pays.

| Rows leave between passes | A repeated step, without and with | The adjoint |
|---|---|---|
| In every sweep, two trials | 2,052, 1,869; 2,141, 1,794 | 4,665, 4,849; 4,640, 4,816 |
| **In forward sweeps alone**, three trials | 2,180, 1,896; 2,256, 1,965; 2,221, 1,919 | 4,797, 4,890; 4,941, 4,946; 5,054, 5,118 |

So a repeat takes 13% less, and the adjoint 1% more, since its stages now look at an empty backlog. Both sweeps of 1,200 steps took 32.1 s, between runs of 33.5 and 32.9 s without it. That is 3%.

One rule serves all widths, so with AVX-512 an adjoint's rows now leave at once. It had [gained nothing](a-blocks-time.md#what-each-change-gains) by the other way.
On a Zen 5 at a load of 300, a whole gradient took 20.8, 19.9 and 17.9 s of the processor, beside 19.2, 19.6 and 18.3 s before. That is too noisy to show 2%.

## What failed

Commit a4daa9cf has these as settings, with the script that ran them. Each is a ratio to the unchanged variants of its own trial.

| Tried alone | The adjoint |
|---|---|
| Prices for 10 spare registers, in place of 20; with spills twice as dear; for 40 | 0.96; 0.98; 1.06 |
| At most one vector abreast; two | 0.99; 0.97 |
| Other seeds for the search; over three times the moves | 1.06, 0.98; 1.00 |
| Rings at half their price, in six trials | 0.95 to 0.99 |
| The same with two other seeds | 1.00 to 1.03 |
| Eight other changes of one price or two | 1.01 to 1.07 |
| Rings in aligned huge pages | 0.98 to 1.03 |
| Values between passes packed by the vector's width, so that they use all sets of the cache | 0.98, 0.99 |
| Each thread bound to a core | 0.99, 0.97 |
| Those three together | 0.96, 0.98, 0.95 |
| Rows at multiples of 512 bytes, against aliasing at 4 KiB; 11 lines apart | 1.03, 1.02; 1.03, 0.98 |
| Prefetching the rows that a pass reads, two vectors ahead; four | 1.03, 1.05; 1.08, 1.06 |
| Prefetching those that it writes | 1.01, 0.97 |
| Stages prefetch none of the stored inputs; 0.4 of them; all, in place of 0.66 | 1.11; 1.05; 1.02, 1.01 |
| Streaming 32 bytes at a time | 1.02, 0.98 |
| LLVM's tuning for Zen 2 | 1.00, 1.03 |
| Tiles of 6, 8, 10 and 16 groups, in place of 12 | 1.08, 1.03, 1.00, 0.98 |
| The pressure from the layers' faces, in five trials | 0.97 to 1.03 |
| No test for NaNs, which is wrong, but bounds any gain there | 0.97, 0.97 |

I had expected most of the registers, since a quarter of the instructions in three of the four hottest loops use the stack. But a seed changes as much as any price does, and such prices [lose with AVX-512](narrow-rows.md#what-failed).

The three that gain 3 or 4% together were left out. None shows by itself, binding threads would harm jobs that share a machine, and aligned pages take memory on every thread.

With one task for each thread, tasks took 9% less, but that measure leaves out waiting. In whole gradients, 1.5 and 3 tasks took 32.4 and 30.8 s, where two took 29.7 to 31.5.

## Checkpoints and first touches

The whole job had taken 284 s, and later 316 s beside other work. Packed checkpoints and anchors came in between, but anchors are paced only on several machines.
On Zen 3, 1,200 steps took 31.5 and 29.7 s with durable checkpoints, and 30.7 and 30.2 s with none. Threads waited for 0.7% of the time, against 0.6%.
So checkpoints do not explain it. In the slower run, one half minute reversed 1,780 steps where the others reversed about 2,530, which accounts for 9 s. The whole job was not run again.

The operating system had 1.2% of the processor's time, with every first touch of a snapshot. So touching pages ahead was not built.

## The same turns afterwards

| Seconds | The wait | First pass + reverse |
|---|---|---|
| 01e2a2c | 124.3, 116.3, 116.9 | 20.1 + 86.2, 18.3 + 80.2, 19.1 + 80.2 |
| 972fbd3b with `--plain-ranks` | 125.7, 111.3, 106.1 | 20.8 + 85.4, 18.7 + 73.8, 19.3 + 68.0 |
| 972fbd3b, as a block | 74.8, 66.0, 61.6 | 17.0 + 53.2, 12.6 + 48.8, 11.8 + 45.6 |

Each had the same checksum as before. The wait gained 1.66 to 1.90, and the sweeps 1.52 to 1.73. Most of that rise is the release's slower runs: the block's own sweeps took only 2 to 9% less.

## What is left

Fusing the last repeat with the reversal was not built. The prototype gained nothing by storing every second state on 32 cores, and the rings already overflow the second-level cache.
Twice the release's speed would need these sweeps to take 0.70 to 0.87 of their time, and with no traffic at all they would take about 0.66. So it takes removing much or most of that traffic, which no tuning has done.
