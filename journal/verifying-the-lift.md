# Verifying the lift

## The problem

The lift keeps its own account of which cells are right, and [that account was
wrong](bugs/walls-of-a-periodic-channel-leaked-on-blocks.md). A proved model is never compared, so
the result was a wrong gradient with no sign. The random models had edges, and had periodic axes, but
never walls and enough shifts together.

## The options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Compare a few steps with plain ranks | It knows nothing of the lift. | It costs a run, needs data, and misses a branch that is taken late. |
| Count spoilt cells on each side, as the lift does | It is cheap. | Four counts cannot describe a corner, a coast or a row beyond a wall, which was the mistake. |
| **Follow the set of right cells of each value** | It needs only the program, and holds for all data. | A set can be as large as the frame. |

## How it works

`ir/src/cells/right.rs` begins with its rules. It reads the frame, the constant masks and the lists
of cells that the laps are copied by, and takes the lift's word for none of them.

A set is a list of runs. Each distinct set is held once, and each operation on sets is remembered, so
a step of thousands of instructions makes only a few. Tracing the main job took 0.9 s of processor
time with it and 0.8 s without, and the regional model at 128 x 128 x 12 took 1.3 s and 1.2 s. Those
are single runs on a busy machine.

One instruction of the lift had to change. It summed an extreme's first cell with no mask, which was
right only for a reason that lay in the data.

## What the tests found

- With the old laps put back, it names the first cell of the grid.
- In 150 random models it found 4,808 planted mistakes: 559 copies of laps left out, 1,502 copies from
  the wrong cells, 15 cotangents that a solver did not gather, 1,941 masks left out and 791 shifts
  that went too far. Up to two of each kind that it passed in each model were run, with garbage in
  every cell that a block leaves out, and none changed an answer.
- 1,500 models that mix periodic axes, walls, edges, land, halos of up to 5, lines, sub-steps and
  solvers showed no other mistake in the lift, and it refused none of them.

## What it does not check

It cannot know what the model meant, so an edge that is put in the wrong row passes. The random
models cover that. It follows values forwards only, and so does not check how far the adjoint reaches.
