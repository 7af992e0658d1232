# Rows by whole vectors

## The problem

A block was 1.4 times as fast as release 01e2a2c on Zen 3, where the aim is 2, and seemed to have lost a tenth since 0b1a33d5. [Prefetching had no more to give](a-blocks-time.md).

## Where the time went

Figures are nanoseconds of a thread's tasks for one step of 8 columns and 16 layers of the coastal model. Variants ran as processes that took turns of 24 steps. Equal ones agreed within 2% in all on a quiet machine, and 5% on a busy one,
where their adjoints differed by up to 10%.

| On Zen 3 with AVX2 | The first pass | A repeated step | The adjoint |
|---|---|---|---|
| The main grid on 32 threads | 2,016 | 2,240 | 4,995 |
| 256 x 256 cells on two | 1,282 | 1,333 | 3,214 |

For a vector and a layer, the AVX2 stages had about 310 instructions forward and 720 in reverse, of which 125 and 290 were arithmetic. A fifth were scalar. If two threads share a core, which I guess from the table, it issues about 3.5 a cycle.
So I expected time to follow instructions, and counted a third of them that could go. Time followed only the first of those savings.

The rest of the job has little to give. Huge pages held 99.6% of the main job's memory. Its 182 snapshots leave 2.15 forward steps for each step. In short runs the processors were idle for 3% of the samples,
a task's own loop had 6%, and streaming rows out 4%. Durable checkpoints were not timed apart.

## What was kept

A row lay as `[x / 8, layer, x % 8]` at every width. With AVX2 a pass then used half of each line, and needed an index for each offset along x. Rows now lie by whole vectors. That costs a gather in sums and checksums, and changes no bit.

| In turn, on Zen 3 | The first pass | A repeated step | The adjoint | All, for a step |
|---|---|---|---|---|
| As before | 3,582 | 4,467 | 9,234 | 19,640 |
| Rows by whole vectors | 3,251 | 4,230 | 9,130 | 18,791 |
| Only as many prefetches as a sweep needs, and no calls to an empty backlog | 3,106 | 3,892 | 8,810 | 17,855 |

The host withheld a quarter of that trial's time, so only its total, 9%, means much. Eight Zen 5 cores went from 6,924 to 6,320 with AVX2, and from 4,678 to 4,677 with AVX-512.

The coastal model could also find its pressure from the layers' faces, in three operations and not five. On Zen 5 that took 6,320 to 6,130 with AVX2, and 4,382 to 4,295 with AVX-512. In the disturbed trial it lost, 17,773 to 18,548.
All three are within the noise, and it changes the model's rounding, so it is not in the product. The runs in turn below, and the manual's, did have it.

## What failed

Commit c12d0d7f has the kernels' and tasks' switches as a patch, with that pressure. Each row is from one trial, and gives the time of all sweeps for a step.

| Tried | Processor | Without | With |
|---|---|---|---|
| Multiply-adds in the adjoint's linear part; in the solves too | Zen 3, disturbed | 17,210 | 17,769; 16,911 |
| Both of those | Zen 5, AVX-512 | 4,443 | 4,311 |
| Each stage makes 2, 4 or 8 rows in a turn, to read fewer from the third-level cache | Zen 5, AVX-512 | 4,382 | 4,434, 5,127, 6,145 |
| Prices for 16 registers and dearer operations | Zen 3, disturbed | 18,548 | 17,210 |
| The same, in two trials | Zen 5, AVX2 | 6,320; 5,664 | 6,075; 5,741 |
| The same | Zen 5, AVX-512 | 4,295; 4,419 | 4,430; 4,721 |
| Constants as operands in memory, in place of broadcasts | Zen 5, AVX2 | 5,679 | 5,741 |
| Prefetching what a pass from the bottom up reads; and writes | Zen 5, AVX-512 | 4,721 | 4,573; 4,800 |
| Streaming 32 bytes at a time, in place of 16 | Zen 5, AVX2 | 7,414, 7,109 | 7,450, 7,354 |
| Sweeps of 6 and 3 steps; 3 and 4; 2 and 1 | Zen 3 | 10,564, 10,400 | 10,501; 10,572; 11,548 |

So multiply-adds would gain 2 or 3%, and the bits stay as they are. Contracting every product gained 3 to 10% in a repeated step. But the first pass and the repeats are different kernels, so their states then differed, which the checksums caught.
On Zen 5 that adjoint was also 30 to 45% slower. I guess that contracted marks for infinities called in the guarded form.

## The seeming regression

Its two figures had come from different machines. The schedule's long runs are not the cause: on Zen 3, tasks took 10,564 and 10,400 with them, and 10,612 without. Nor is the queue's memory, since that job repeats only 1.02 steps for each.

In turn on one machine, the main grid ran for 800 steps with 32 MiB a rank. These are first pass + reverse, in seconds, and the first turn was disturbed.

| | | | |
|---|---|---|---|
| 1958c65b | 5.9 + 22.2 | 4.4 + 17.2 | 4.4 + 17.1 |
| With the changes above | 5.3 + 21.3 | 4.1 + 16.1 | 3.9 + 15.2 |

0b1a33d5 ran beside them, but by mistake on plain ranks, which were then the default.

## What is left

In the one quiet pair of [the manual's figures](../docs/performance.md), the wait gained 1.77 on the release and the sweeps 1.59. A forward run takes about 1,300 ns, where its additions need 290.
Prices for each width may pay on Zen 3, but a job's source is now the same for every processor.
