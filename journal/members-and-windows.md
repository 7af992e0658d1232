# Members with controls of their own, and windows that need no trace

## Members

A list of events already ran side by side, but had to share all of `wrt`, and was added up in order.

| Option | Result |
|---|---|
| One job with a communicator for each member | Not built. Members differ in length, and a lost machine would set all of them back. |
| Rename a member's own inputs in its program | Not built. Each member would have a program of its own to compile. |
| **A field has a home: an input, and the member that owns it, if any** | The search sees only more fields. Bounds, priors, Gauss-Newton steps and error bars needed no change but for packing. |

Sums over members are rounded once for each cell, in Python and in the cluster by one function. A search
in the cluster takes no `own`, since its reservation of memory goes by one gradient's size, and it still
runs its members one after another.

## Windows

The steps that had points, and their counts, were constants of the program. With `most`, the job finds
them from the times by one `searchsorted` before the loop, and the set's arrays have a fixed shape.
The comparison is traced for every size from `most_in_a_step` down by factors of four, so a quiet step
stays cheap. The price is that each rank holds all the times once, and that a wrong `start` fails the
job, where it had been refused. So it is not the default.

Gauges were left as they are. Which rank has which reading is part of their proof.

For the manual's example on four ranks, a new window's gradient took 0.13 s twice. Without `most`, it took
0.83, 0.24 and 0.97 s. I did not time the regional model, whose new window had taken 7 s.
