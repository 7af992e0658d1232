# Sub-steps and open edges on blocks

## The problem

A regional model with 30 layers takes 26 sub-steps of its free surface in each step, and has three open edges. Once it was [proved](pieces.md), two things kept it off blocks: the reverse of an inner loop, and reversed layers.
With those removed it asked for 8.5 GiB, where 6 serve plain ranks. Its reverse step handed 133 layered fields from one kernel to the next.

## What was changed

| Change | Why | Its own gain |
|---|---|---|
| A stack of fields has a field's type, and is a list of handles | It was a dense array of the whole frame. The account now shares it among the blocks as it does any field. | It runs |
| Reversals cancel before differentiation (`compiler/src/flips.rs`) | A kernel that reads layers backwards would need a pass of its own for each. | It runs |
| A loop that shifts fields has batches of its own, of four turns | In one sweep, the layered work before it would be computed on a margin of 50 cells. | Not timed apart |
| Sources come late and waits come last (`kernels/src/cut/segments.rs`) | Each edge's data and its sample parted the adjoint, into four kernels between the loops. | One kernel |
| Kernels repeat stencils across such a loop | The least cut was there already, but only for plain ranks. | 6 and 20 layered fields are handed on, and the job takes 3.7 GiB |
| A NaN shows in its absolute value | It was listed as one that may hide it, so both large kernels lacked a quick form. | 29 to 14 billion cycles in those two, for 6 steps |
| No batch counts on followers, once a step has sub-steps | The heavy sweeps had 3 tiles for 4 threads. | Not timed apart |

## What was measured

All figures are for 256 x 256 x 30 cells and 4 threads, on a machine whose load was between 60 and 120. Runs of one variant differed by a fifth. No idle machine was used.

| First pass + reverse, s | Plain ranks | Blocks |
|---|---|---|
| 24 steps, on 4 cores | 5.9 + 16.0 | 3.4 + 15.7, 3.0 + 15.8, 2.3 + 14.3 |
| 6 steps, on 8 cores | 1.4 + 2.9 | 0.44 + 2.7, 0.46 + 2.9 |

The aim was 4.5 s for 24 steps, and is missed by far. The gradient is within 7e-10 of JAX's, and has one checksum on 1, 7, 6 and 70 ranks, the last two as several processes.

Of 23 billion cycles for 6 steps, the two large kernels of the adjoint take 14, at 2.1 and 2.4 cycles for an operation on a group. The forward kernels take 1.5 and 1.7, all sub-steps 1.9 billion, and stores, sources and sinks 2.5.
About a quarter of the threads' time is idle. Planning and compiling take about 17 s on 4 cores.

## What failed

- **Narrower tiles.** The large kernels keep 500 to 660 KB of rows for each group, so even four groups leave the second-level cache. Four gained a quarter while the guarded forms ran, and seven nothing with the quick ones.
- **Kernels of at most 500 operations,** so that annealing could do more for each. The account takes what passes between kernels as stored, and asked for 10 GiB.

## Tiles for a sweep that none follows

The usual rule gave the heavy sweeps nine tiles for four threads. `blocks/src/solo.rs` prices some bands and strips, with their margins and their rings, and takes those that would end soonest.
These are 12 steps on four threads, in turn, at a load of about 40.

| Both passes, s | | | |
|---|---|---|---|
| The usual rule | 9.7 | 8.2 | 9.5 |
| Priced tiles | 8.0 | 8.9 | 7.5 |
| Four strips, whatever the sweep | 7.6 | 9.3 | |

That is about a tenth, and within the noise. Of 22 s of processor time, the kernels took 14.5, the system 4.6, and the tasks' own loops with sources and sinks 2.7. Threads were busy for 70% of the time.
So the aim needs quicker kernels before all else. Their rows take 0.5 MB for each group in the two largest, as before.

With all that, the 24 steps took 15.2 s on four cores at a load of about 45, and reversed in 5.8 forward runs. A first gradient spent 17 s outside its sweeps.

The least cut that chooses what to repeat cleared a table for every path that it looked for. It took 3 of about 46 s of processor time in compiling, and now clears only what it has seen. Annealing takes nearly all the rest.

## What is next

1. **Edges are computed in every cell,** and are about a quarter of all the work. They also widen the middle kernel's margin to 8 cells. A stage could skip what only a `select` needs, in the groups where its fixed mask is false.
   The adjoint's terms leave by such a `select` too.
2. **The last kernel reads 40 layered fields,** of which eight are cotangents that are zero but on an edge.
3. **Each reversed step ends by waiting,** for its alarms' totals and for the gradients of streamed fields.
4. **Sub-steps in a Python `for`** still make one kernel that reaches 50 cells. Cutting by reach would serve them too.
5. **A sum along y, and a number for each column that changes in time,** still go through a dense copy. Rows have a sink and a source of their own.
6. **Flat fields have no deeper halo of their own,** so several blocks exchange every two or three sub-steps. That has not been timed, and nor has a run on slow links.
