# Tuning the sweeps, and where their time is left

## The problem

Both passes of the main job should be twice as fast as in 0.4.0. With AVX2 the first pass had gained nothing and the reverse 1.26, and with AVX-512 they had gained 1.05 and 1.19.
A small block on 8 cores did a cell much sooner than the main grid on 32, so we suspected memory. **No setting of tiles, steps, streaming or prefetching gave a sure gain, and the aim stays missed.**

## How it was measured

Variants took turns in a random order within one job, every one to six batches. A figure is the median of a thread's nanoseconds for one step of 8 columns and 16 layers, so it leaves out waiting and first touches.
Each trial ran once. Equal variants agreed within 3% on an idle Zen 3 with AVX2, and mostly within 6% on a loaded Zen 4. A job's checksum was the same with other variants.
The commit "Keep the switches with which sweeps and stages took turns, as a patch" has the switches and the script.

## The traffic, and the roofline

These machines have no counters, and a worker did not run under `cachegrind`. So tasks counted the lines of stored fields that they read and wrote, with their margins. That leaves out any rings that overflow
the third-level cache, and takes no credit for fields that stay in it.

| The main grid on 32 Zen 3 cores | First pass | A repeat | The adjoint |
|---|---|---|---|
| Lines for a group and a step | 29 | 65 | 99 |
| Measured, ns | 1,520 | 1,750 | 3,630 |
| So all threads move, GB/s | 39 | 76 | 56 |
| Those lines at the machine's 120 GB/s, ns | 500 | 1,110 | 1,690 |
| The stages' 137 and 215 operations a layer, at its 245 vectors in a nanosecond | 570 | 570 | 900 |
| [The adjoint's stages alone](rings-and-factors.md), with every row in the first-level cache; with their rings | | | 1,830; 2,750 |
| Measured on 181 x 181 cells, with 8 of the cores | 1,160 | 1,190 | 2,280 |

With 1.15 repeats for each step, the whole job moves 29 TB, where the hand-written sweep moves 14. That takes 240 s at 120 GB/s.

**Memory's bandwidth is not the limit, though a repeat comes within 1.6 of it.** With twice the traffic, the first pass took only 9% longer, and with 1.4 times as much, the adjoint took 7% longer. Less traffic gained nothing.
On 8 threads of the loaded Zen 4, the main grid took 1,320, 1,200 and 2,350 ns, and the small block a few minutes earlier 1,460, 1,380 and 2,610. So it is the number of threads that slows each, and not the size of the grid.
Two of them [share a core](own-assembly.md#what-limits-a-loop). We could not part that from their sharing of the third-level cache.

**With AVX-512 the account is less complete.** On all 32 cores of the loaded Zen 4 the three sweeps took 1,350, 1,570 and 3,190 ns, and so moved 44, 85 and 64 GB/s, where a probe read 187 and streamed 163.
Two steps in a sweep cost 17% forward and 7% in the adjoint, and longer sweeps gained nothing. But 32 copies of `bench/stages.rs` took only 700 to 930 ns forward and 1,380 to 1,630 in the adjoint, in their slow rounds.
Those copies spend much of their time in filling their rings, so they share a core more lightly than lanes do. We have not found how much of the other half is that, and how much is the caches and memory.

On Zen 3, half of the adjoint is its instructions, a quarter is its rings' way through the caches, and a quarter is margins, memory, checksums and the walk together.
In a profile of a whole gradient on Zen 4, stages had 78% of the samples, the system 8%, checksums 4%, the walk 3%, and streaming, sums and the test for NaNs 2%. No instruction had over 2%.

**The first pass has not gained, because it does what it did.** It [rounds as it is written](forward-multiply-adds.md#why-they-are-out-again), so it has the release's 117 operations a layer, and
[four fifths of its time](round-the-stages.md#the-account) is those stages on cached rows. Nearly all of this version's changes were to the adjoint. The assembly's gain, below, is less than the spread of whole runs.

## What was tried

These are ratios to the product's settings, on the main grid and 32 Zen 3 cores. Its host disturbed the trial of the first seven rows, and the same trial on the loaded Zen 4 found no more.

| | Lines moved | First pass | A repeat | The adjoint |
|---|---|---|---|---|
| Rings of 0.7 MB, in place of 1.5 | 29, 81, 143 | 0.98 | 1.04 | 1.08 |
| Of 1.05 MB | 29, 65, 142 | 0.95 | 1.06 | 1.04 |
| Of 2.6 MB | 29, 65, 97 | 1.16 | 1.03 | 1.15 |
| Two steps in a sweep, in place of four | 56, 80, 140 | 1.09 | 1.10 | 1.07 |
| Six forward, and three reversed | 20, 60, 112 | 1.12 | 1.02 | 1.00 |
| Eight forward, and six reversed | 15, 57, 86 | 1.19 | 1.06 | 1.04 |
| No row is streamed | | 1.02 | 1.33 | 1.03 |
| Forward rows leave at once, and the adjoint's between passes | | 0.96 | 1.08 | 1.01 |
| Stages never look at the backlog | | 1.01 | 1.09 | 0.98 |
| They prefetch with the hint for data that is used once | | 0.98 | 1.04 | 0.99 |
| They prefetch no stored row | | 1.09 | 1.13 | 1.12 |
| Half the tiles, for eight followers | 28, 65, 99 | 1.00 | 0.97 | 0.99 |
| Twice the tiles, for two | 29, 65, 100 | 0.99 | 1.00 | 1.00 |

Fewer tiles save margins, but threads then wait. By the clock, eight followers took 1.24 and 1.04 of the two passes' time on the main grid, and 1.13 and 0.93 on the small block. Two took 0.95 and 0.84, and 1.07 and 0.99.
Those clocks are of a few dozen batches at a time, and the 0.84 is less than the threads' own time, so it cannot be right as it stands. So a lone block keeps four followers.

On the Zen 4, rings in huge pages, other hints, a queue of 16 batches and other grains gained nothing on the small block. Among blocks, streaming the rows between a batch's sweeps took 0.98 to 1.01 on both processors.

**Streaming small fields too is a trade, and was left out.** With the threshold at 1 MiB in place of 8, coastal grids of 80 and 128 cells a side took 0.88 to 1.04 of their time on Zen 3, and 0.83 to 1.02 on the
loaded Zen 4. The suite's tracers gained nothing sure on four threads, and lost about 4% on one. The main job's blocks stream already.

## Earlier changes, each by itself

| Taken out alone | Where | First pass | A repeat | The adjoint | So it is |
|---|---|---|---|---|---|
| [The assembly](own-assembly.md), with no multiply-adds | Zen 3, the main grid, twice | 1.07, 1.09 | 1.05, 1.06 | | kept |
| | Zen 3, the small block, twice | 1.03, 1.03 | 1.05, 1.03 | | |
| | Zen 4, `bench/stages.rs`: alone, and on a shared core | | 1.05, 1.09 | | |
| [End layers in registers](adjoint-in-place.md) | The same, with AVX2 | | 1.00, 1.01 | 1.06, 1.09 | kept |
| | The same, with AVX-512 | | 1.00, 1.00 | 1.24, 1.28 | |
| [Results written straight to their buffers](rings-and-factors.md) | Zen 3, 128 x 128, twice | 0.98, 1.00 | 0.99, 1.03 | 0.95, 0.95 | **deleted** |
| | Zen 3, among several blocks, twice | 1.00, 1.00 | 1.02, 1.00 | 0.98, 0.98 | |
| [A row's water without the table](round-the-stages.md#what-changed) | Zen 3, the main grid | 1.00 | 0.99 | 0.99 | **deleted** |

The commits "Let a stage write its results straight to their buffers" and "Scan rows by whole vectors, and keep the walk out of large tables" have the two that went.
Assembly in the adjoint took 1.00 to 1.05, as before. Three [changes for sub-steps](sub-steps-on-blocks.md#what-was-changed) and [solvers](solvers-on-blocks.md), which say so, have still not been timed apart.

## The regional model

Its reversed step has 110,000 operations for a group, where its forward step has 30,000, and each costs about twice what one of the coastal model's does. So there was no cheap gain in its kernels.

| Tried, on the loaded Zen 4 | Outcome |
|---|---|
| Rows at three times their price in the search | One large kernel holds 15% fewer lines, and the other as many. No gain showed. |
| As many moves as small kernels get | The two large kernels' estimates fall by 0.5 and 5%, and the search takes 26 s in place of 5. |
| A fifth of the heat; three times as much | Within 3% of the estimates |
| Putting off arithmetic on up to 4,096 pending numbers, in place of 128 | Each reversed sub-step still waited, and had a sweep to itself. |

Those 26 sweeps take a fifth of the reverse pass. They probably wait for the edges' sums along y, which [go through a dense copy](sub-steps-on-blocks.md#what-is-next). Of its compiling on four cores, the search and `rustc` take about 5 s each.
