# Conjugate gradients on blocks

## The problem

A solver kept a model on plain ranks, however much layered work lay around it.

## The proof

The narrow proof knows no custom rules, and a solver's tests use noise that differs with the tiles. The proof for plain ranks knows both. So a model with a solver must pass that one, with exact totals,
and make one rank's checks outside the solver. Blocks then run one rank's solver with its own noise, all of which must have forms. A solver of the model's own is left out, since nothing tests it there.
`model/tests/model/blocks/seams.rs` has random solves, and seven planted mistakes.

## The iterations

The layered work gained at once, but the iterations took four times as long as on plain ranks. All figures are from a virtual machine with a load of 30 to 90, and equal runs differed by a third.
These are both passes of `examples/jet.py` on 256 x 256 x 2 cells for 4 steps, on one thread, in seconds. Each row adds to the one above.

| Change | Two runs |
|---|---|
| At first | 4.7, 3.9 |
| Buffers under 2 MiB share huge pages | 2.1, 2.0 |
| Flat results are made in their buffers | 2.1, 2.0 |
| The processor is left to prefetch flat rows | 1.8, 1.3 |
| Plain ranks | 0.56, 0.67 |

We had blamed the copies out of the rings, which had a quarter of the samples. They were waiting for page tables. Making results in place showed no gain in these runs, and [had a race](bugs/flat-results-raced-their-buffers.md), so it is out again.
A sweep of flat fields also ran as one task, since only its arithmetic was counted. With its reads counted, four threads took 2.3 and 1.6 s, for 2.7 and 2.6.
A caller that is about to wait now runs a lone job itself. That was not timed apart.

With 30 layers and 6 steps, on four threads, in turn:

| Both passes, s | | |
|---|---|---|
| A block, with the usual tiles | 6.3 | 6.0 |
| A block, with [priced tiles](sub-steps-on-blocks.md#tiles-for-a-sweep-that-none-follows) | 4.9 | 5.0 |
| Plain ranks | 5.2 | 5.8 |

On one thread a block took 6.0 s, and plain ranks 3.8. A last look, with 12 steps on four cores, gave 10.7 and 9.6 s on a block, 7.4 and 7.0 on plain ranks, and 23.9 in JAX.
So blocks are level with plain ranks on this model at best, and 1.4 times as slow in that look. It takes several hundred iterations in each step. Four threads gained little over one on either,
so these say little about an idle machine.

A model with under 4,000 other operations for each of the solver's layers stays on plain ranks. By the costs above, that bound suits about 150 iterations in a step, over both passes. It is an estimate, since no trace shows their number.

## What failed

Spinning for 500 µs between sweeps, and not 40, took 10.3 to 11.4 s where it had taken 5.0 to 5.8.

## What is next

- An iteration reads about twenty arrays, of which eight are masks or serve walls that most matrices lack.
- Sums copy their terms before they add them, and that takes a third as long as the kernels.
- If the matrix has a derivative, each reversed step solves for noise to test it. That is nearly a third of the iterations, and could be done once for a matrix that does not change.

On four cores of an otherwise quiet Zen 3, the example with 30 layers and 12 steps took 7.9, 8.0 and 8.4 s on a block, and 5.1, 3.8 and 5.8 s on plain ranks. So the rule that chooses blocks for it is wrong there.

## A queue that was counted thousands of times

A profile of the example on 128 x 256 x 20 cells had half of the block's samples in the system, on page faults. One gradient of six steps mapped and unmapped a flat field 9,565 times.

The plan counts the dense arrays that wait in a block's queue. It took every loop at its bound, so the laps of 4,000 iterations counted for each solve: 3.65 GiB for this small job.
The fields' room then had those arrays taken off twice, and was nothing. So the pool gave back every buffer as soon as it was free.

A loop that goes on by a sum of a field now counts two turns, and the arrays are taken off once. The two changes were not timed apart. The plan is 750 MiB.
The figures are seconds of both passes, with AVX-512 on a machine whose load was 60 to 135. Only the rows after the change ran at a high priority.

| Cells, steps, threads | | A block | Plain ranks |
|---|---|---|---|
| 128 x 256 x 20, 6, 1 | Before | 7.6, 8.1 | 1.4, 1.2 |
| | After | 2.1, 1.7, 1.6 | 1.7, 1.2, 1.3 |
| 128 x 256 x 20, 12, 4 | After | 5.2, 3.7, 3.5 | 1.2, 2.2, 1.5 |
| 128 x 256 x 60, 6, 4 | After | 2.5, 2.6, 5.3 | 3.0, 2.1, 6.4 |

What is left is that four threads take as long for a step as one does. A sweep lasts about 0.3 ms, and a rank keeps its tile in its own cache while a block's tiles go to any thread.
We guess that this and the waking of threads are the cause, but the machine was too busy to tell. Tying tiles to threads is the next thing to try.

## The rule now

The example has about 470 operations in each layer of a column, and blocks draw level at about 60 layers. So a model with a solver now needs 24,000 other operations for each of the solver's layers, and not 4,000.
The example as it is written runs on plain ranks, and its tests give it 54 layers to keep it on blocks. A model whose solver takes only a few iterations may lose by this rule.
