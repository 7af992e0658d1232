# A turn on trial tells whether a loop's slopes have settled

A `while_loop` stops when its value has settled, and its slopes may not have. No look at the start can tell: a tide from rest loses nothing, and a lake in balance loses all, yet both take no turn.

| Option | Against it |
|---|---|
| Ask whether the residual has a slope, within its step | The state's own slope is unknown there, so a sea at rest fails, or a threshold depends on units. |
| Mark the residual with NaN | Marks neither cancel nor fade, so `sin(pi)` and a forgotten start fail. |
| Take all `most` turns in such a call | A steady run would seem to hang. |
| Trace every such loop as a `fixed_point` | It changes forward runs and proofs, and its series never ends for a fixer of mass. |
| Reverse the first turn again, if the call has hardly moved | It was built first. It missed a cold start that solves a uniform field in one turn, and cells that a turn leaves alone. |
| **Take one more turn at the answer, and drop its result** | It costs a turn, and must not be able to fail. |

If that turn moves the state by under 1e-6, and the real turns have left over 1e-3 of the cotangent on the start, it is reversed until the cotangents stop changing. Then the real turns are reversed again. The ranks decide together, by sums over the group of the loop's own test. A test of single cells against the same tolerance is opened in that turn, and checks are excused.

A tangent takes the same turn, and fails if that moves the tangents by 1e-3 of their sum over all calls. It does not go on, since `hvp` would then need the slopes of those turns too.

## Limits

No turn is tried if the tolerance is above 1e-6, since that may be a limit which the model means to have. Nor is one if the body holds a loop, a solver, a record or a computed index, uses the turn's number, carries a residual and a direction as conjugate gradients do, or shares its messages' context with other code. Such loops, and those whose reversal does not settle within `most` turns, are still judged by [the older rules](bugs/a-cold-call-excused-a-warm-one.md), which could therefore not be deleted.

## Cost

Each call takes one more turn in a job with derivatives, and its reverse one more sum over the ranks. The reversed turn is written three times. A call that starts in balance costs a cold solve in reverse. These are `plan`'s figures for 30 steps on 24 x 28 cells. Nothing was timed.

| Loop | Reverse pass, in forward runs | Memory of a rank |
|---|---|---|
| Jacobi's method between walls | from 0.7 to 2.3 | from 5.3 to 9.5 MiB |
| A fixer of mass | from 2.8 to 5.9 | from 0.38 to 0.63 MiB |
| Conjugate gradients by hand, before they were left out | from 4.7 to 10.3 | from 19 to 52 MiB |
