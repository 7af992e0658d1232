# The time round the stages

## The problem

The main job should be twice as fast as in 0.4.0, and a hand-written sweep had reached 1.6. We did not know how much of the gap lay in the generated stages, and how much in the engine that calls them.

## How it was measured

A scratch build read the processor's clock round every call of a task, and counted the vectors that each stage made. In another mode it called each stage twice, and timed the second call, whose rows were cached.
Variants took turns by the batch within one job, or by the job. Buffers were kept from job to job, so first touches are left out unless they are named.

Figures are nanoseconds of a thread for one step of 8 wet columns and 16 layers of the coastal model. The Zen 3 machines had 32 idle cores and AVX2. The Zen 5 had AVX-512, and its 8 threads ran beside builds.
Equal variants differed by up to 6% there. The clock itself adds about 3% to the adjoint.

## The account

These are of a lone block with two reversed steps in a sweep, before the changes below. The Zen 3 columns already have the quicker test for NaNs, and checksums that prefetch.

| | Zen 5, 384 x 1024: first pass | Repeat | Adjoint | Zen 3, 1024 x 1024: first pass | Repeat | Adjoint |
|---|---|---|---|---|---|---|
| Stages on cached rows, with their margins | 577 | 506 | 1,149 | 1,631 | 1,583 | 3,510 |
| Their further waits for caches and memory | 135 | 174 | 801 | 107 | 173 | 444 |
| Copies out of rings, besides those between passes | 6 | 9 | 114 | 9 | 24 | 164 |
| Checksums | 16 | 42 | 144 | 38 | 174 | 239 |
| The test for NaNs | | | 133 | | | 97 |
| Sums, samples and sources | 31 | 1 | 13 | 35 | 1 | 25 |
| The walk, prefetches and new tasks | 42 | 18 | 172 | 74 | 84 | 400 |
| **All of a task** | **807** | **750** | **2,526** | **1,894** | **2,039** | **4,879** |
| The hand-written sweep, all in all | 489 | | 1,617 | 1,292 | | 3,702 |

The hand-written adjoint's figure includes three quarters of a forward step. It ran on the main grid, just before or after.

| What else a step pays | |
|---|---|
| Margins of tiles | 4 to 6% more vectors on the main grid, and 5 to 9% on 181 x 181 cells |
| The same among four blocks of 181 x 181, with their halos | 20% forward, and 9% in reverse |
| Land, the frame and partial groups | 3% on the main grid, and 10% on 181 x 181 cells |
| Idle threads, on Zen 3 | 5% of the main grid's reverse pass. On 181 x 181 cells, 6% with 8 threads and 30% with 32 |
| First touches | 2.3 ns a byte on the Zen 5, or about 5 s of the whole job's first pass |

**With AVX2 the stages' own instructions are 80% of a forward step and 70% of the adjoint, and the cached forward stages alone take longer than the whole hand-written step.** So the engine cannot give the factor of two.
Two threads seem to share each core, and one's waits then feed the other: the same cached stages are a tenth quicker beside an adjoint than in the first pass.

To see which waits are memory's, tasks read four rows over and over, which gives wrong answers. The adjoint's stages then took 450 to 600 ns less on both processors, and a forward step's 20 to 90 less. With that,
and tiles of 6 groups whose rings fit the second-level cache, a vector cost a sixth less again on Zen 5 and no less on Zen 3. That is why the main grid gained less from [the new adjoint](adjoint-in-place.md) than cached rows did.

In these virtual machines, a load from a new page took 358 ns. Each new row costs about 150 ns even if it is prefetched, and 65 if several begin together. We take that for the walk through the host's small pages.

## What changed

| Alone | Where | Without | With |
|---|---|---|---|
| A row with a NaN in its margin is tested by whole vectors, and not number by number | Zen 5, that test | 134 | 55 |
| A checksum prefetches its next columns | Zen 5, the adjoint's checksums | 156 | 130 |
| It rotates by whole bytes, which AVX2 does in one instruction | Zen 3, a repeat's checksums, in two trials | 174 | 106 |
| Rows leave a whole line at a time with AVX-512 | Zen 5, the adjoint's copies | 123 | 92 |
| A turn asks for all its new rows' pages together | Zen 5, the adjoint | 2,240 | 2,132 |
| | Zen 3, the adjoint | 3,989 | 3,797 |
| A lone block reverses four steps in a sweep | Zen 5, the adjoint | 2,379 | 2,240 |
| | Zen 3, the adjoint | 4,074 | 3,797 |
| A dense source reads each layer in one run | Zen 5, the sources of a first pass with 160 layers, in two trials | 1,540 | 717 |

In an earlier trial on Zen 3, asking for pages together gained 2%, and in one on a disturbed host it lost 5%.
Rows without land between their ends also no longer look in the table of nearest groups. That gained nothing, and [was deleted](tuning-sweeps.md#earlier-changes-each-by-itself).

Four steps move about 93 lines for each group and step, where two move 139. But they have wider margins and nearly twice the rings, which could cost another model more than it gains. So `tiling::cost` prices a sweep, and a lone block
halves its steps while that is cheaper. A line to or from memory counts as 8 instructions, between the 6 of Zen 3 and the 16 of Zen 5. The coastal model keeps four steps, and the suite's tracers reverse two. No other model has checked these prices.

Among several blocks, sweeps are as they were. There three and six reversed steps took 3,369 and 3,911 ns, where two took 3,221, since their bands are low.

The rings of all threads must fit the third-level cache. On Zen 3, with 1, 1.5, 2.5 and 3.5 MiB for a task, the adjoint took 3,936, 3,797, 4,286 and 4,918 ns. So a task now has the second-level cache and 1 MiB more, but 2 MiB at most.

## Beside 0.4.0

These ran in turn on 32 idle Zen 3 cores, with the first of this version's quicker stages. They are the seconds of the first pass and of the reverse. No such trial had AVX-512.

| | 0.4.0 | With these changes |
|---|---|---|
| The main grid, 600 steps, 32 cores | 6.19 + 15.25, 3.71 + 15.38, 3.77 + 15.37 | 4.07 + 13.48, 3.76 + 12.49, 3.76 + 11.84 |
| 181 x 181, 2,000 steps, 8 cores | 1.52 + 5.83, 1.38 + 5.49, 1.48 + 6.03 | 1.70 + 4.80, 1.41 + 4.81, 1.40 + 4.27 |

So the reverse pass has gained 1.2, and **the first pass nothing**. Of `bench/suite`, only the tracers ran on a block: they took 0.89 of their time when small, and 0.92 when large.
On plain ranks, the large shallow water took 1.29 times as long, and the large WENO 1.13. The others' medians were within 3%, or quicker.

## What failed

| Tried | Without | With |
|---|---|---|
| Idle threads populate new buffers (in the commit "Reverse four steps in a lone block's sweep"): a first pass with first touches on Zen 3, with its idle time | 2,122 | 2,089 |
| The same among four blocks | 3,574 | 3,668 |
| An adjoint's rows leave between passes: Zen 5, then Zen 3 | 2,368; 3,970 | 2,407; 4,072 |
| A stored row's checksum follows the stage that first reads it | 2,317 | 2,368 |
| Stages prefetch into the first-level cache; or past the third | 2,725 | 2,735; 2,756 |
| Eight forward steps in a sweep: Zen 5, then Zen 3 | 799; 1,807 | 862; 1,833 |
| Tiles of 12 and of 6 groups, in place of 29 | 2,852 | 3,303; 4,151 |
| Among four blocks, streaming the rows between sweeps too; or no rows | 3,221 | 3,161; 3,256 |

I expected populating to pay among blocks, since a first touch stalls a lane for milliseconds. It took two thirds of that time out of a lone block's lanes, but no pass ended sooner. It has not run on real machines.

Stores straight from a stage were not built, since a stage also writes margins that belong to other tiles. Nor were tiles that slant along x, since even rings that fit the second level gain so little.

## What is next

- The stages' instructions with AVX2, above all in the forward step.
- The adjoint still waits for memory although every row is prefetched a turn ahead. Prefetching a row without using it cost only a third of that wait, and we have not found where the rest goes.
- A stage works on the land between a row's ends. The main grid has little of it, but a real coast would gain from a call for each run of water.
- On 181 x 181 cells with 32 threads, a first pass takes 1.46 times its tasks' time, and those take a fifth longer than the main grid's. Half the lanes made it worse, and twice the followers gained up to a tenth in reverse.
