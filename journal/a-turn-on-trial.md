# A turn on trial, which was built and undone

A `while_loop` stops when its value has settled, and its slopes may not have. No look at the start can tell: a tide from rest loses nothing, and a lake in balance loses all, yet both take no turn.

| Option | Against it |
|---|---|
| Ask whether the residual has a slope, within its step | The state's own slope is unknown there, so a sea at rest fails, or a threshold depends on units. |
| Mark the residual with NaN | Marks neither cancel nor fade, so `sin(pi)` and a forgotten start fail. |
| Take all `most` turns in such a call | A steady run would seem to hang. |
| Trace every such loop as a `fixed_point` | It changes forward runs and proofs, and its series never ends for a fixer of mass. |
| Take one more turn at the answer, and drop its result | It was built, in a5dd9e9b. See below. |

A loop with a tolerance of 1e-6 or less took that turn. If it moved the state by under 1e-6, and the real turns had left over 1e-3 of the cotangent on the start, it was reversed until the cotangents stopped changing. That gave the right gradient for the tide, for implicit steps in balance, for cells that are left alone and for a uniform field, on plain ranks and on blocks. By `plan`, the reverse of Jacobi's method went from 0.7 forward runs to 2.3. With warm starts on 128 x 128 cells, a gradient took 25 s in place of 0.8 s.

An independent review then found loops that pass those tests and are no solvers. Version 0.3.0 had all of them right.

| Loop | Gradient | True | Why |
|---|---|---|---|
| A spin-up that carries a tracer at rest | -3.152 | -1.087 | The test never reads the tracer. |
| Convective adjustment near a density of 1027 | 0.795 | -0.737 | The turn opened the test of each cell, and mixed stable layers. |
| Ten turns on a field of 1025, ended by their count | 0.927 | 0.281 | Any step is small beside such an offset. |

The first could be excluded by a rule, but each rule only narrowed a guess at what the loop means. So all was undone. A loop has the derivative of the turns that it took, or fails by name.

**Not tried.** The same turn could serve only to fail a job, and never change a slope. For a gradient, that needs its effect carried back to the inputs as a second cotangent, or the tide would still fail.

**Tests.** `test_a_passenger_at_rest_has_the_slope_of_the_turns_taken` and the two after it.
