# Periodic grids on blocks

## The problem

Any periodic axis kept a model on plain ranks. Channels and global models all have one.

## The options

Only the last was built, so the others have no timings.

| Option | For | Against |
|---|---|---|
| A window wraps, and a block borders on itself | The seam is one more halo, so sweeps keep their steps and nothing waits for all blocks. | It changes the interpreter, layouts, borders, moves, the log and checkpoints. The seam need not lie on a group of columns. |
| Differentiate on the torus, and place the copies afterwards | No cotangent has to be gathered. | The whole-grid program could not be run or rewritten for products as it stands. |
| **Laps in the frame, which the lift copies with a sample and a spread** | The result is an ordinary closed program. Derivatives, products, divisions and recovery need nothing new. | Every copy waits for all blocks, and its strips go through the tree of sums. |

## How it works

The frame has eight more cells beyond each periodic end. `lift/seams.rs` counts how many of them each shift spoils, and copies them before one of the grid's own cells would be wrong.

- A loop copies its state at the start of each turn, all in one wait. It leaves out a field that can stay as stale as it was made, such as the last step's tendency.
- In an inner loop, a field that lives across a sum is copied with that sum. Conjugate gradients then wait twice in an iteration, as they do on a closed grid.
- Sums, checks and kinks count only the grid's own cells.
- One rank has the cells by a seam twice, in its tile and in its halo, and a model can make those differ. The frame has them once, so such work is an obstacle.

## What the tests found

`model/tests/model/blocks/seams.rs` draws models that reach past the laps, wait for sums, branch, sample and stream, on either axis or both, with and without land.

- A number for each row was taken to repeat in the laps. It does along x, but not along y. The fourth seed showed it.
- A solver's rule needs its whole cotangent, of which some lies in the laps. A copy after the solver gathered that for gradients. But a Hessian's product uses the solution before that copy, and was 14% off on the example. The rule now gathers for itself.
- A gauge between the two ends took its last cells from a lap. That was wrong if the step had spoilt just the whole of that lap. It now takes the grid's own.
- A spread added its elements to +0, which would have lost the sign of a zero at the seam. It now starts from -0.

## What it gains

These are both passes on one thread of a loaded machine, in seconds, from two runs each.

| Model of `bench/suite` | Plain ranks | A block |
|---|---|---|
| WENO, 256 x 256 x 8 | 0.91, 0.93 | 1.60, 1.22 |
| Shallow water, 64 x 64 | 0.39, 0.42 | 0.78, 1.30 |
| Shallow water, 512 x 512 | 3.7, 7.4 | 3.8, 3.7 |

We had expected the usual gain. But a wait in each step takes away the sweeps of several steps, and plain ranks already make one kernel of a step with few exchanges. So those stay on plain ranks.
`examples/jet.py` exchanges eight layered fields in a step. Its layered work took about 3 s on a block and 7 to 12 on plain ranks, by the difference between single runs with 30 layers and with 2.
The bounds of 4,000 operations and four exchanges lie between those models, and are no sharper than that.

## What is left

Nothing was timed on several machines. The first option is still the one that would scale.
