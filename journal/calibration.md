# Calibration

A calibration is 30 to 100 dependent gradients of minutes or hours each, under queue limits that make
interruption routine. All timings here are from a shared machine at load averages of 75 to 250.
The search was SciPy's then, and is now [in Rust](search-in-rust.md).

## Resuming

SciPy's L-BFGS-B has no public way to save its state. Three ways round were weighed.

| Way | Cost | Kept |
|---|---|---|
| Start again from the best point | Loses the curvature, and the bits of an unbroken run | no, not built |
| Save the private work arrays | 520 MB an iteration on the main job, and tied to SciPy's internals | no, not built |
| Replay the optimiser on saved gradients | 21 MB a gradient | yes |

Each gradient is filed under a hash of the model and its inputs, so a wrong one cannot be found, and
there is no state to go stale. The cluster's store alone would not do: it forgets results, and the
next batch job may have another. A job's id would not do as the name either, since it covers source
positions, and a remark added to a script would have cost every finished gradient.

Replay needs the optimiser to ask for the same points to the last bit, and it does not. Ten iterations
on 30,000 variables, with three of OpenBLAS's kernel sets and 1, 2 or 4 threads, gave nine different
answers. A thread limit can be set in a running process, but the kernels are chosen when the library
loads. So the optimiser has a process of its own, with both fixed. With that environment taken away, the
test that kills a calibration five times computed 10 gradients at the end where 7 were missing.

## The first step

L-BFGS-B first steps by the whole gradient if every variable has two bounds, and otherwise by a length
of 1. Neither suits a field of a million cells, which is why others scale the cost by hand. The
variables and the cost are scaled from the first gradient so that the two rules agree, and the furthest
cell moves by its `scale`. A step on which the model fails is answered with values from a parabola, so
that the line search tries a quarter of it.

## Smoothing the change, or a penalty on roughness

Both were built; the penalty is in dc5a069. These are the errors in the log of the tutorial's drag, after
30 and 60 gradients, from 0.329 and 0.335. The invented sea was an earlier, deeper one.

| | Invented | Øresund |
|---|---|---|
| Neither | 0.208, 0.248 | 0.252, 0.275 |
| Penalty of weight 10 | 0.148, 0.112 | 0.236, 0.162 |
| Weight 100 | 0.158, 0.143 | 0.227, 0.175 |
| Weight 1,000 | 0.224, 0.197 | 0.263, 0.240 |
| Smoothing with a prior, as first built | 0.154, 0.095 | 0.185, 0.133 |
| Smoothing as it is now | | 0.159, 0.117 |

With neither, the misfit falls below the noise while the field gets worse. The best of the three weights
comes close, but was picked by looking at the truth; smoothing takes a length and a size, which a
scientist can state. Its price is that bounds are no longer a box: they are put on the raw field, and
the smoothed one is clipped where the start or the bounds vary.

Explicit diffusion takes steps in proportion to the length squared, so each axis gets tridiagonal
solves instead. Two faults of the first version showed only in the pictures:

- Three equal rounds left streaks beside islands. Four rounds that grow shorter do not.
- One gain for the whole field made the prior far too loose where few cells are averaged, and a harbour
  came out as a dark spot. Sampling the prior gave up to 12 times the stated deviation in Øresund and 14
  in the Salish Sea. A gain for each cell, from its distances to the coast, gives 0.9 to 1.5 and 0.6 to 1.6.

## The optimiser's memory

SciPy remembers 10 steps. In Øresund, 60 gradients left an error of 0.152 with 10, 0.124 with 30 and
0.117 with 100, and the time outside the sweeps did not grow. So it remembers as many as fit in 256 MiB,
from 10 to 100.

## Land

A gradient of zero does not mark land, since the tide may not have reached a wet cell, and an input named
`mask` may be 1 on either side. So a traced program notes the cells that its grids have wet.

## Overhead

The client keeps the encoded program and the inputs' hashes. Nodes then still fetched every input from
the store for each job, so they now keep a series' copies for 10 s. On the main job's grid, two runs gave
a median of 1.1 and 1.6 s a gradient. The worst were 6.2 and 2.5 s; the first of those is 4.5% of a gradient
on 256 cores, came before the nodes kept their copies, and was not explained.

## The check of convergence, as of 0.3.0

A small part of a very steep first gradient may still be steep, so a few more gradients check each
claim. Their steps are 100 times `tolerance` of an input's greatest value, but between 0.0001 and
0.1 of it. Within a step downhill, the cost must turn and climb ten times as steeply as it fell.
Cells whose gradients hardly feel such a step must not be able to lower the cost. Up to 12 more
probes look for a narrow valley that leads down by over 1% of an input's greatest value; one that
takes more to find is missed. If the check fails, the search goes on. Cells with no gradient at all,
such as a wind that starts at zero, are tried both ways, which takes four gradients or more for each
input that has any. Up to seven more try them with mixed signs, and as many look back towards the
start if they have moved onto a plateau. If the model fails on one side, those cells could not be
tried there, and the end is not called converged. Give them `bounds`, or leave them out by `mask`.

Where the search stalls, it tries longer and shorter steps, and begins again from the one that
helps. If none does, the same check decides. A stop at a kink is not called converged, and `reason`
says so.

A fit makes the misfit and the gradient vanish, but not the model's rounding. So an end that differs
gets a second test, of five gradients or more. The model must agree a short step to either side, and
the end may differ by about 1e-8 of the residuals and gradients on the gentler side. `rank_check`
then names that tolerance. The step is 1% of each input's greatest value, or 0.1% of its `scale` if
that is more, and is shortened until the cost climbs as a parabola does.

## The overhead, beside its aim

`python bench/calibration.py --gradient-s 95` calibrates the main job's 2.6 million free values,
with bounds, a prior and smoothing, on its 512 ranks for 40 steps. It counts all the time outside
the sweeps: the search, smoothing, the logbook, and starting and saving each job. The aim is under
2% of a gradient of the main job. This is one run of 16 iterations on the embedded cluster of a
32-core virtual EPYC, at a load average of 160. It has not been measured across machines.

| Outside the sweeps | Seconds | Of a gradient of 337 s, on 32 cores | Of 95 s, on 256 |
|---|---|---|---|
| Each gradient: median | 1.64 | 0.5% | 1.7% |
| Each gradient: worst | 2.53 | 0.8% | **2.7%: missed** |
| Once: tracing, planning, compiling and the first two gradients | 21 | | |

The first gradient sends 73 MB, and each later one 25 MB.

`python bench/search.py` counts the gradients of nine calibrations. The six that run 30 iterations
take 31 to 35, or 49 where the model fails on ten trial steps.
