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
