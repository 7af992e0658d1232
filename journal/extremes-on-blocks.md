# A test of an extreme on blocks

## The problem

Many models check their Courant number in each step, and any extreme over cells kept a model on plain ranks.

## The options

| Option | For and against |
|---|---|
| A new operation and sink for the extreme | Not built. It would serve every use. But its derivative goes to the first cell in a tie, which takes an index through the rounds between blocks, and a spread to a traced cell. |
| **Count the cells beyond the limit** | It needs only the lift, and has no derivative. It serves checks, branches and the ends of loops, but no extreme that is recorded or sets the time step. |

The greatest is below a limit if all are, and above one if any is and none is NaN. A positive constant factor or divisor may come between, since rounding keeps the order. Thirty random programs, with 360 such tests,
come out as on plain ranks. They have ties, NaNs and infinities.

## What it gains

`bench/ported.py` ran on 200 x 150 x 12 cells for 600 steps, on one thread of a loaded machine. These are single runs, in seconds of the processor.

| | Plain, forward | A block, forward | Plain, gradient | A block, gradient |
|---|---|---|---|---|
| With a check of the greatest speed | 2.19 | 1.50 | 9.17 | 7.67 |
| Without | 1.63 | 1.19 | 9.73 | 6.81 |

The count is an exact sum, which is more than it needs. Adding up the layers in the kernel first was not tried.

## Any other use

A channel that records its top speed needed the first option after all, and it took no new operation. A sink folds each row of the frame, which serves zonal sums too, and a small array is left to reduce.
The derivative is that of a total in which only the first cell of a tie counts. That total is the argument of a rule that gives back the value already found, so only a tangent or an adjoint ever computes it.
A factor is taken into the cells only if the result is just compared, since its rounding could make a tie. This was not timed apart.
