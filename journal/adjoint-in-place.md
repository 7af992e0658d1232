# An adjoint that scatters along y

## The problem

On cached rows, the coastal model's adjoint took about twice the cycles of a hand-written one. We first counted what the emitted loops do in one layer of one vector.

| | Vector operations | Loads | Stores | Passes over the layers | Rows read and written |
|---|---|---|---|---|---|
| Before | 278 | 131 | 28 | 11 | 57 |
| Hand-written, a multiply-add counting as one | 156 | about 65 | about 25 | 5 | |
| Now | 248 | 120 | 20 | 7 | 49 |

The excess had four causes.

1. **Each solve had a third pass.** Substitution goes up and sums went down, so all that the bands' cotangents need went through memory. So did a whole column of which one end layer was wanted.
2. **A gather computed each product again in every row that reads it,** since storing it took a ring and another stage.
3. **Work sat in the wrong pass.** A greedy placing kept four terms between two passes, where their sum would have done.
4. **Marks for infinite diagonals were multiplied and kept in every layer,** though the middle layers all have the same.

Constant maps were already hoisted and transposed once, and no right-hand side was found again.

## How it was measured

A scratch program ran the stages of two or more builds in turn, as a block would, on rings of rows 96 or 128 columns wide. Each figure is the median ratio of about a thousand such turns, on a loaded Zen 5 with no counters.
Equal code agreed within 2%, once the rings were given new memory every few turns. Before that, one placing of the pages made the same layout take 0.87 or 0.98.

On a core of its own an instruction cost about 0.22 cycles, and beside a busy sibling 0.35. A line from the second-level cache cost about one more, and was not hidden by arithmetic.

## The design

- **Sums are ordered by row** (`compiler/src/regroup`). The pass takes apart the sums and shifts of a block's reverse step, and adds first the terms that need the earliest rows. This is in the IR, so the interpreter has the same bits.
- **Sums over layers follow their pass.** After a substitution, a sum is the top layer of a running sum that goes up. What is added to the first layer of a running sum is added to all of it afterwards, with the flat terms.
- **A stage works on several rows** (`schedule/skew.rs`). Each cotangent is made as early as its operands allow, so the terms of one row come from one reading of it. An unfinished sum waits in a ring, which its own stage reads in the next turn.
  That changes no bit. A stage says at which row it writes each value, and its links still bound what it reads.
- **An end layer stays in a register** as its pass goes on.
- **Passes are parted by a least cut** (`schedule/seams.rs`), over the values that are kept and the rows that are loaded twice. Work stays beside a pivot, whose wait it fills: without that rule the forward step lost 5%.
- **A quick form takes a layered mark for its product with the cotangent,** and choices among flat values are made again in each pass.
- **The search starts from the cheaper of two layouts.** The lean one stores only what waits, what is flat, and what takes a pass. It is the cheaper for the coastal adjoint, but starts WENO's at an estimate of 49,900 cycles, against 6,900.

## What each change gains

These are the coastal adjoint's times with AVX-512, mostly beside a busy sibling, as ratios to the time before. Two other seeds of the search gave 0.80.

| Taken out alone | Ratio | Lines in use for a group |
|---|---|---|
| Nothing | **0.79** | 563 |
| Stages on several rows | 0.90 | 653 |
| The order of sums by row | 0.90 | 743 |
| Sums that follow their pass | 0.87 | 621 |
| Both, and so the whole pass `regroup` | 0.93 | 687 |
| The least cut | 0.82 | 568 |
| Bare marks, and choices made again | 0.82 | 571 |
| The new prices | 0.82 | 630 |
| Everything | 1 | 682 |

End layers in registers were [timed later](tuning-sweeps.md#earlier-changes-each-by-itself). Alone on a core, the adjoint went from 2,230 cycles to 1,910, and the hand-written one takes 1,330.
The prices were set by hand, between those of a core alone and those of a shared one: an operation went from 0.12 to 0.2, and a load from 0.42 to 0.3.

| Ratios, in a quieter minute | Adjoint, AVX-512 | AVX2 | Forward, AVX-512 | AVX2 | The passes' processor time, s |
|---|---|---|---|---|---|
| Coastal | 0.85 | 0.88 | 1.00 | 1.00 | 2.3 to 2.9 |
| Shallow water, with walls | 0.86 | 0.83 | 0.97 | 0.94 | 2.3 to 2.2 |
| WENO, with walls | 0.73 | 0.69 | 1.00 | 1.00 | 3.2 to 3.1 |
| Tracers | 0.96 | 1.03 | 1.04 | 1.00 | 1.4 to 1.3 |
| A regional ocean model, with 12 layers | 0.94 | | 1.00 | | 32 to 27 |

The last column leaves out `rustc`. With it, compiling the coastal model took 5.4 and 5.5 s, against 5.1 and 5.4. The search for its plain ranks' kernels took 2% longer. WENO's adjoint holds 1,470 lines for a group, where it held 1,070, so its tiles are narrower.

## In whole gradients

These ran in turn on 32 idle cores with AVX2 and no AVX-512, against commit 3f21f4cd. The figures are the reverse pass's seconds, of which the repeated steps take about a quarter.

| | Before | After |
|---|---|---|
| 181 x 181 cells, 2,000 steps, 8 threads | 6.27, 6.22, 6.33, 5.74, 6.17, 5.97 | 5.68, 5.92, 5.50, 6.17, 5.38, 5.52 |
| The main grid, 600 steps, 32 threads | 15.19, 15.03, 14.10 | 15.02, 15.05, 14.52 |
| The same on another such machine, under a profiler | 17.05, 16.94, 17.35 | 15.71, 16.14, 16.39 |

So the small block takes 0.90 of its time, but **the main grid takes 1.00 in one trial and 0.95 in the other**. In the profile, all stages together had three quarters of the samples, and lost 7% of theirs. Checksums had 11%, and the tasks' own code 7%.
We have not found why the gain is less than on cached rows. The sweeps may wait for memory, whose traffic is unchanged.
Or margins may eat the gain, since a skewed stage does all of its work on every row that any of its results needs, which is two more rows for each task. No whole gradient was timed with AVX-512.

## What failed

| Tried | The coastal adjoint |
|---|---|
| Writing a sum over the row that it has just read, simulated by giving the stage the same pointer twice | 0.99 to 1.01 |
| Unrolling each pass by two, with one index for both layers | 1.03; with AVX2, 1.00 |
| The same for short passes alone | 1.00 |
| LLVM's own unrolling by two | 1.21 |
| No prefetching of flat lines | 0.99; with AVX2, 0.98 |
| Dearer spills, flat work, or divisions before a pass | 1.02; with AVX2, 0.99 to 1.01 |
| Four times the moves | 0.99 |

So sums do not wait in place after all. A fresh row of the ring costs no more, and a vector may then be made twice, as the last of a row is.

The first skewed layouts gained only 3 to 8%, and I blamed the search. Two faults were the cause. A slice of layer 0 counted as a view, so no upward sum could be stored. And a forward value that read the next row made a cotangent wait for it.

The estimate is too kind to a gather on flat fields. It priced shallow water's skewed layouts 7% above its gathers, and they ran about 10% faster. So every adjoint is skewed, and the search does not compare the two.

Carrying a value from one vector to the next along x was not built. By count it would save about 15 instructions in 400, for two more stores.

## What is next

- Find out why the main grid gains so little: count the groups that each stage makes for a tile's own, and the traffic to memory. Check `tiling::Prices` against the new stages.
- Multiply-adds, and sums by parts for the pressure, have [since been built](fewer-instructions.md).
- About a sixth of the instructions are outside the passes, and most of those load pointers and flat values.
- A kernel of 3,000 nodes gets fewer moves than it has nodes, so its start decides much of its speed.
