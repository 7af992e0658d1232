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
