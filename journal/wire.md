# The wire: packing halos, and their log

## The problem

A real machine's link carries about 100 MB/s before its round trips grow long, and the replay of such machines charges 3 ns of a core for each byte at each end. The prototype of `lanes.md` chose its
prediction for each group of eight columns, and sent 2.1 bytes an element forward and 4.8 in reverse. Blocks had been measured at 3.5 forward. Their log took one write for each patch and field.

## How it was measured

A temporary line in `Exchange::cross` saved every second patch's strips, and each packer was run over those files.

- **Coast** is rows 496 to 527 of the main job's inputs, so it has that job's cells and time step. It has 8 gauges and 8,000 steps, on four blocks. Its borders are all short and upright, about five cells
  deep. The main job's are deeper, and also run along the rows.
- Its batches had 4 steps forward and 2 in reverse. **Long** takes every second and third of those strips, as the period of 8 and 6 steps would. Forward figures are of the first pass.
- **Tracers** is the model of `bench/suite`, on 64 x 64 cells with smooth inputs, for 200 steps.

All times were taken with about ten busy threads for each core. Compare them only with each other.

## The packers

Bytes an element, forward and in reverse:

| | Coast | Coast, long | Tracers | Packing + unpacking on Coast, ns an element |
|---|---|---|---|---|
| `History`, as before: one recipe for a strip, and 6 pasts | 1.72, 4.59 | 2.25, 5.12 | 4.66, 6.29 | 5.9 + 2.7, 8.0 + 3.2 |
| The prototype's: one layer chooses each group's orders, one after the other; 8 pasts | 1.65, 4.47 | 2.19, 5.32 | 4.70, 6.83 | 4.3 + 3.0, 5.6 + 3.8 |
| Both orders chosen together, by all layers, once in 16 strips | 1.62, 4.52 | 2.15, 5.15 | 4.70, 6.71 | 5.0 + 2.9, 6.8 + 3.7 |
| **That, and each element expects its own last width** | **1.47, 3.89** | **1.98, 4.57** | **4.49, 6.32** | 8.5 + 6.7, 10.9 + 8.1 |

In the second half of the first pass, the first and last rows take 1.53 and 1.29 bytes, or 2.04 and 1.73 with long batches.

**The wrong guess was that orders for each group are the gain.** They give 6% at best, with the longer past. `History` does far better here than 3.5 bytes, perhaps because patches now give it a recipe for every few rows. With
the best orders known beforehand, one choice for a whole patch was within 3.5% of one for each group.

**The waste was in the widths.** Eight neighbours shared the width of the widest, and cotangents differ by many bits from cell to cell. Their mean width was 0.9 bytes less. These were estimated on
samples of a run of 3,000 steps, with the best orders:

| Where a miss gets its width | Forward | Reverse |
|---|---|---|
| The widest of eight | 1.64 | 4.24 |
| That, less four bits of its own | 1.80 | 4.13 |
| One number for its layer, plus one for its column | 1.61 | 3.78 |
| A Golomb code, expecting the width of the layer above | 1.59 | 3.66 |
| **A Golomb code, expecting its own last width** | **1.48** | **3.54** |

Each group also sends one shift of all its expected widths, for when its orders change or its past is lost. Without that, long reversed batches took 5.08 bytes in place of 4.64 in that run.

**The choice is a trade.** The last packer sends 10 to 15% less than `History` on Coast, and about the same on Tracers. It takes 1.7 times the processor time, since its codes are written one at a time.
**The aim of 1 ns an element is missed by far.** I chose the bytes, because links stall the main job and packing is a few percent of its work. No job was timed on real or replayed links, so that is
a judgement. The third row is the commit "Predict each group of a halo's columns by its own orders", with vectors all the way.

One whole gradient ran on four local nodes, with 128 x 128 coarse cells and 600 steps. Its checksum was unchanged, and all that it sent fell from 155.5 to 147.9 MB. Gathering, packing and the log rose
from about 2.6% of the processor's samples to 3.7%, and copies from 2.6% to 3.3%. Gathering whole groups from a cached list of cells gained nothing there: 0.9% before, and 0.8% after.

SSE2, AVX2 and AVX-512 builds gave the same bytes on the test's strips. That test holds their hash, but runs only the widest form at hand. `History` still packs plain ranks' payloads and checkpoints.

### What else was tried

Most of these are from the run of 3,000 steps, with shared widths.

| Change | Result |
|---|---|
| 12 pasts in place of 8 | 2% at most, and none in long reversed batches, for half as much memory again |
| 6 pasts | Up to 6% worse |
| 6 or 8 layers above, in place of 4 | 0.3% at most |
| A trial once in 4 strips | 1%, for nearly twice the time to pack |
| A third order, from the row above (estimated) | 4 to 6% forward, and none in reverse |
| Weights fitted by least squares (estimated) | 4 to 5% in reverse, and none forward |
| A running mean of the widths | Under 1% |
| Keeping the past when a batch's length changes | Within 1.4% on Coast, but 7% for Tracers in reverse. Ended routes would keep their memory. |
| Finding a width in the loop that makes the misses | The compiler took the vectors apart |

## Runs along the border

With batches of 16 steps the first pass sent about 3.5 bytes an element, and 50 to 75 MB/s on each real machine. Round trips there [grow long](robbed-machines.md) from about 80. The third order above had promised
only 4 to 6%, but that was for short batches. A wave moves a third of a cell in a step, so strips that are 16 steps apart differ six times as much as neighbouring cells do.

Rows 320 to 639 of the main job ran for 4,800 steps on six blocks, with the batches and halos of 32 machines. Two blocks' strips from about step 4,400, and from the reverse pass, were saved. These are estimates
of bytes an element for their 3-D fields, with the best orders for each 8 x 16 cells and no cost for poor guesses of a width.

| Predicted from the layers above, and | Forward | Reverse |
|---|---|---|
| 8 pasts, as before | 2.8 | 4.8 |
| The whole border before it, with no past | 2.7 | 4.6 |
| That, and 2 pasts | 2.1 | 4.5 |
| That, and 4 pasts | 1.95 | 4.5 |
| That, and 8 pasts | 1.9 | 4.5 |
| That, and the cells across the border | 1.85 | 4.3 |
| **Only the 16 cells of its own patch, and 4 pasts** | **2.2** | **4.6** |

A whole border would make each patch wait for the one before it, and cells across it lie in one vector. So a patch is cut into *runs* along the border, and eight runs make a *bundle* with orders of its own.
A miss expects the mean of its own last width and its neighbour's. These are the real packer's bytes on those strips. The first row is the same code with runs of one cell.

| | Forward | With no past | Reverse | With no past |
|---|---|---|---|---|
| No runs | 3.08 | 5.68 | 5.14 | 5.88 |
| **Runs of 16 cells down the rows, and 64 along them** | **2.31** | **3.38** | **4.87** | **5.12** |
| Runs of 32 and 64 | 2.24 | 3.21 | 4.86 | 5.03 |

A strip with no past now costs 1.5 times a usual one, where it cost 1.8 times a larger one. So moves, checkpoints and repeats that are off the log send less too. A whole gradient of 544 x 544 cells and 960 steps on four nodes
sent 1.17 GB, against 1.67 and 1.71, with the same checksum.

**The processor's time matters more than I had thought.** In a trace of real machines with AVX2, gathering and packing took 29 ns an element and the way back 17, which was 12% of the first pass. These are
instructions for an element under `callgrind`, with AVX2.

| | Packing | Unpacking |
|---|---|---|
| Prediction | 20 | 20 |
| The Golomb code, at first | 51 | 40 |
| **With eight excesses at once, no checks in its loops, and widths from a double's exponent** | **32** | **27** |
| One width for eight, which the log has | 15 | 7 |

Loops over whole lines of eight were a trap: the compiler gathered one lane of eight lines into each vector, and the search for orders took several times as long. Loops over plain numbers do not tempt it.
With AVX2, a strip had also been gathered one number at a time.

## The log

A batch's halos now take one write, after its last patch has come. Each field's entry begins with a table of its strips' offsets and checksums, and the index holds only the entry's place and the
table's checksum. So the index has about 30 bytes for a field, where it had about 15 for each patch, and a sound strip of another step or job cannot pass. `--disk` limits the file as before. If one
block's write fails, no block keeps more, and those steps are repeated over the network. A damaged entry is a fault of its machine, and the job goes on in a new epoch.

Its strips are packed again, with no past, since they are read in any order. That takes 3.7 bytes an element in place of 8. The Golomb code took 3.4, for over twice the instructions.
I reckon that packing costs about what it saves in copies, once [pages are cheap](fresh-pages.md). It is for the disk's room and speed.

A repeat's entries are announced to the disk when its batch is queued. That goes in pieces of 128 KiB, since Linux cuts a request to the disk's read-ahead.

**No job was timed with a cold cache,** and the gain of one write was not measured. A script read 400 MiB in the log's pattern from a cold cache, twice each way, on a virtual disk with 8 MiB of
read-ahead. Unannounced, 160 of 12,800 reads waited for the disk, and reading took 0.22 and 0.44 s. Announced, none waited, and it took 0.20 to 0.32 s, as from a warm cache. Announcing took the
caller 0.25 s, or 0.6 s for each GB.

## The replay

`python -m bench.machines.replay` imitates 32 recorded machines on one. Before lanes, with 16 machines of two cores and 1,200 steps, blocks took 78 s, or 5.4 floors. The prototype took 37 and 49 s.
Those figures are from the script that this one was adapted from.

This one ran 640 steps on 16 machines of two Zen 3 cores, in turn with 0.4.0. That release's two passes took 13.0 + 31.4, 12.7 + 31.2 and 11.6 + 28.5 s. A trial build of 0.5.0 took 12.7 + 17.4, and 11.3 + 20.3 in its next job.
**That is 1.5 times as fast, where the aim was 2.5.** It is also only one turn of three, since our limit on time cut the other two short and lost their figures. In one of those, a job moved to faster machines and took about 48 s.

## What is next

1. Time the last two packers in the replay, and then on real links. Time the main job with a page cache smaller than its log.
2. Entries are still found by step, place and exact depths. They survive neither another period nor another division, so sliding cuts must retrace their divisions, or key entries by area.
3. A damaged entry costs an epoch. Fetching it again needs the sender to repeat that step too.
4. Cotangents hardly shrink. A gauge's impulse spreads as rings that are a few cells wide, which nothing here foresees.
