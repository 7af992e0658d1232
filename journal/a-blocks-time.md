# Where a block's time goes

## The problem

In the main job a step cost about three times what [its stages take on cached rows](row-kernels.md), and nobody knew why. The aim was twice the speed of release 01e2a2c.

## How it was measured

Figures are nanoseconds of a thread for one step of a group of 8 columns and 16 layers of the coastal model. Unless they say otherwise, they are of 640 x 640 cells for 60 steps, on 8 threads of a
virtual Zen 5 with AVX-512, at a load of 70 to 130 and without counters. Every variant had the same checksum.

Equal runs in turn differed by 12% either way, and side by side on the same cores by 6%. So the variants ran as processes that pass a token round, each taking one sweep. Equal adjoints then agreed
within 2 to 4%, once 10%, and equal forward steps within 1 to 10%. Compare only figures from one row below.

## The causes

Each task ran twice, first in a wrong form that leaves something out. Only that one was timed.

| Left out, in turn | A repeated step | The adjoint |
|---|---|---|
| Nothing | 779 | 2,255 |
| Sinks and the test for NaNs | 754 | 2,085 |
| Stores to memory, with some first touches of pages | 561 | 1,849 |
| Reads from memory of fields without layers | 530 | 1,818 |
| Those of the other fields | 517 | 1,501 |
| The rings' traffic, by having every row in one place | 418 | 1,068 |

So there is no single cause. The threefold cost is a product of about 1.5 for memory and sinks, 1.25 to 1.4 for the rings, 1.1 for margins, and a remainder of about 1.2, which I put down to a sibling thread on the same core. The clock was 3.1 GHz, where I had assumed 3.5.
A line to or from memory costs about 3.7 ns in both sweeps, although it is prefetched or streamed. With AVX2 the last row is 984 and 2,042.

On 32 idle Zen 3 cores, a probe found 3.2 GHz on any number of threads. Each of 1, 16 and 32 threads made 6.4, 6.1 and 5.3 additions of vectors in a nanosecond, the slowest of the 32 only 3.2, so some share a core.
Each read 20, 6.4 and 3.8 GB/s from memory. The adjoint moves about 10 kB for a group, which is 2,600 ns at that rate, of the 5,207 that it took. A forward step took 1,986.

Other tenants matter more than anything here. Minutes earlier, the same 400 steps on the same machine took 11.9 + 46.4 s in place of 2.8 + 10.8, and even one thread alone took 8,497 ns for the adjoint. Arithmetic was then only a tenth slower,
but a read that missed the TLB took 131 ns in place of 30. The prototype ran between those two, in 4.5 + 18.3 s with its own arithmetic and 5.0 + 19.0 with ours, so that comparison shows only that new bits would gain about 5%. They were left as they are.

## What each change gains

| Alone | A repeated step, without and with | The adjoint |
|---|---|---|
| Stages stream stored rows out between their passes, in place of a burst after each | 909, 811; 793, 725 | 2,200, 2,261; 2,016, 2,285 |
| Stages prefetch the next vector's lone lines: flat fields, and single layers | 827, 809 | 2,236, 2,125 |
| The same, with AVX2 | 1,184, 1,103 | 3,112, 2,935 |
| The adjoint's tiles up to 24 groups wide, in place of 12 | | 2,343, 2,236 |
| **All three** | **717, 649 and 672** | **2,337, 1,926 and 1,986** |
| With tiles as small as a 256 x 256 grid's on 32 threads: no wider than balances their margins | 813, 755 | 2,684, 2,513 |
| All four, on those small tiles | 843, 755 and 801 | 2,406, 2,513 and 2,424 |

In a further trial, repeats took 741 and 734 without streaming between passes, and 666 to 718 with it. The adjoint took 1,949 to 1,988 either way. A plain forward run of the main grid went from 647 to 627 with all four.

On Zen 3 none of this showed a gain. These are of the main grid for 40 steps on 32 threads, in one trial, with some first touches of pages.

| | The first pass | A repeated step | The adjoint |
|---|---|---|---|
| Neither | 1,853 | 2,043 | 5,155 |
| Lone lines prefetched | 1,765 | 2,204 | 5,154 |
| And rows streamed between passes | 1,833 | 2,575 | 5,367 |
| That, with shifts by blends | 1,753 | 2,599 | 5,120 |
| That, with tiles of 17 groups | 1,818 | 2,696 | 5,266 |
| Without stores or sinks | 1,629 | 1,639 | 4,660 |
| And without reads from memory | 1,526 | 1,636 | 4,194 |
| And without the rings' traffic | 1,266 | 1,317 | 3,115 |

So a processor without AVX-512 streamed each row at once, [until rows were laid out anew](avx2-sweeps.md). Whether the cause is the width or the processor is not known. [The manual's figures](../docs/performance.md), a gain of 1.54 to 1.57 over the release where 1.46 had been
measured, were taken before that was switched back.

On Zen 3, with half the second-level cache, tiles of 6, 12 and 24 groups took 5,911, 5,207 and 5,995. So rings now take twice that cache, between 1 and 2 MiB. No Intel processor was measured.

Narrow vectors used to prefetch only in the first half of a group, behind a branch. They now go through the row at an even pace. That was not timed by itself.

## What failed

| Tried | The adjoint, without and with |
|---|---|
| Prefetching each row as late as possible, against as early (commit 26d34a40) | 2,220, 2,236 |
| With AVX2, a shift as two loads and a blend, in place of two shuffles (the same commit) | 2,940, 2,935 |
| Spare prefetches for the rings' old rows | 2,236, 2,203 |
| Prefetching every row 6 or 16 lines ahead, or 32 into the second level | 2,240; 2,233, 2,288, 2,424 |
| Touching all of a turn's new pages at once, so that their walks overlap | 1,926; 2,059, 2,034 |
| Other hints for prefetches, and the best of them again | 2,125; 2,035 to 2,046. Then 1,974 and 1,969; 2,037 and 1,937 |
| Flushing subnormals to zero, on the main grid for 400 steps | 1,710, 1,729 |
| Keeping LLVM from merging selections into loads, where the profile's peaks were | 2,238, 2,240 |
| Four reversed steps in a sweep, which moves a third less | 1,926; 2,079, 2,055 |
| Tiles of 7 groups, whose rings fit the second level | 2,240, 2,765 |
| Six other sets of prices for the search | 2,252; 2,260 to 2,666 |
| Four times the moves | 2,125, 2,163 |

All but the first two were switches in a scratch copy. I expected more prefetching to hide the rings' cost, since the profile's peaks followed loads. It hid none, so I now guess that the limit is the number of lines in flight, and not their delay.

## What is left

Aliasing at 4 KiB and the instruction cache were not tested apart.

Half of a step is arithmetic on cached rows, so an engine with free memory would be twice as fast, and no more. Fewer lines to and from memory would need a sweep that repeats steps and reverses them together. Its rings would be larger still.

## The whole job

On 32 Zen 5 cores it took 284 s at 5e1a7e22, and 358 s there beside builds. At 55049553 it took 316 s beside up to five busy cores. All matched the known answer.
That looked like a loss, so the two were timed in turn on the idle machine, for 2,400 steps. The sweeps took 34.2, 35.9 and 38.3 s before, and 30.4, 31.6 and 37.1 s after.
