# The search is a Rust machine that asks for gradients

## The problem

The search was SciPy's L-BFGS-B in a process of its own, with probes in NumPy ([calibration.md](calibration.md)). Its bits depended on SciPy's build, it had no state
that could be saved, and a cluster could not run it. One calibration had also taken 93 gradients for 30 iterations.

## Libraries

I looked at the sources of the first three, and at the documentation of the last.

| Crate | Bounds | Why not |
|---|---|---|
| `argmin` 0.11.0 | None in its L-BFGS | |
| `basin` 4.1.0 | Yes | The nearest, and it has checkpoints. But its L-BFGS-B takes each vector as a plain slice and forms the products itself, so they cannot be made exact or sharded. |
| `lbfgsb-rs-pure` 0.1.2 | Yes | It owns the loop, and has no state to save. |
| `rcompat-lbfgsb` 0.1.6 | Yes | It is one call that takes the function, after R's `optim`. |

Our own steps are `curvature.rs` and `line.rs`, about 160 lines. The rest of the crate is the controls and probes that no library has.

## How to save a search

The probes nest five loops deep, and any of them may need a gradient.

| Option | Result |
|---|---|
| A state for each place in the loops | Not built. The probes would no longer be readable. |
| A thread or an `async` function | Not built. Neither can be serialised. |
| Replay all the answers from the start | Not built. The state would hold every gradient. |
| **Seven stages, each replayed on its own answers** | Probes stay ordinary code. The state holds only the gradients of one stage, which is one for most steps. |

A stage's arithmetic is repeated after each answer, so it grows as the square of its probes, and a check of convergence holds about 15 gradients at once. I did not time that at full size.
`eb.calibrate` does not store the state yet. It resumes from its logbook, as before.

## The step

I tried the designs in NumPy, on 41 problems: Rosenbrock's valleys, dense quadratics, and fields seen by 40 gauges, with and without bounds, priors and smoothing. They are in `bench/search_designs.py` at abe58e64.
The figures are the gradients needed to reach the cost that SciPy had after 30 and after 100, over SciPy's own, as a geometric mean. A design that had not got there in 150 counted as 300.

| Free variables | Softness of the directions not yet taken | 30 | 100 |
|---|---|---|---|
| Two loops, on steps with the held variables masked | The usual s·y / y·y, over the free ones | 1.03 | 1.17 |
| The same | The greatest of the last five | 0.95 | 1.02 |
| The compact form, inverted for the free ones | s·y / y·y over all variables, as in SciPy | 1.04 | 1.03 |
| The same | Over the free ones | 0.92 | 0.82 |
| The same | Its geometric mean with s·s / s·y | 0.87 | 0.73 |
| The same | The greatest of the last ten | 0.86 | 0.73 |
| **The same** | **That, but no more than s·s / s·y** | **0.83** | **0.71** |

I had expected masking to do, since it is half the code. It failed to get there on six bounded fields, because a masked change of gradient still holds the effect of the variables that were masked.
I had also expected to miss L-BFGS-B's Cauchy point, which sorts all the variables and so cannot be sharded. The third row shows that it and SciPy's line search are worth only 3 or 4%.
Variables are simply held while their slope presses them on a bound.

## Two mistakes that only other problems showed

- **Bolder steps made the coastal model blow up more often.** With no prior, three cases took 73, 111 and 80 gradients for 30 iterations, of which 23, 56 and 21 failed. SciPy took 43, 70 and 36.
  After a failure, a step may now go only as far as the last one that ran, and that doubles with each iteration. By itself this gave 49, 54 and 60.
  The costs end at 2,520, 6,638 and 1,705, against SciPy's 2,865, 7,193 and 1,854, which are passed after 26, 11 and 30 gradients. I could not find the run that took 93, so this is only its likely cause.
- **With no curvature known, every step began at the `scale`.** Two saturating functions whose scale was wrong by 1e6 and 1e12 took 342 and 659 gradients, where SciPy took 59 and 51.
  Such a step is now as long as the one before, and neither takes more than SciPy.

## The result

Against release 0.2.0, whose search was SciPy's, with all the probes:

| Gradients | SciPy | Now | Problems that take more |
|---|---|---|---|
| The 41 problems, to SciPy's cost after 30 iterations | 1,292 | 1,099 | 1 |
| To its last cost | 6,223 | 3,887 | 2: 46 for 33 in a bounded valley of two variables, and 43 for 42 |
| To their own ends, in at most 300 iterations | 7,088 | 6,144 | 11. In eight, SciPy ran out of iterations at a higher cost. |
| The 46 convergence tests that both versions have | 1,518 | 1,237 | 12 by up to 6 gradients, and one whose rule has changed |

`python bench/search.py` has real jobs, of up to 30 iterations. An iteration gets further than it did, and takes a few more trials.

| Case | Cost within 20 gradients: SciPy | Now | Last cost and gradients: SciPy | Now |
|---|---|---|---|---|
| Tides | 1376.12 | 1369.38 | 1355.39, 31 | 1348.51, 31 |
| With a smoothed prior | 1378.11 | 1376.05 | 1370.76, 33 | 1369.79, 33 |
| With tight bounds | 1516.63 | 1495.73 | 1485.54, 31 | 1479.91, 32 |
| With both | 1854.98 | 1832.95 | 1833.42, 31 | 1828.25, 35 |
| Coastal | 3040.85 | 2907.03 | 2865.16, 43 | 2519.85, 49 |
| With a smoothed prior | 3385.66 | 3385.66 | 3385.66, 22 | 3385.66, 23 |
| Smoothed to bounds | 3248.69 | 3248.52 | 3248.55, 31 | 3248.47, 34 |
| Uneven bounds | 3445.02 | 3445.01 | 3445.01, 64 | 3445.01, 47 |
| No tolerance | 3443.19 | 3443.19 | 3443.19, 19 | 3443.19, 19 |

**A lower cost is not always a truer field.** In the tutorial's invented sea, 35 iterations now reach the cost of SciPy's 60. The other 25 fit more of the gauges' noise,
and the drag's error ends at 0.081 where it was 0.055. In Øresund it ends at 0.119, where it was 0.117.

The error belongs to the cost's least, and not to either search. Given more iterations, SciPy goes the same way. Each entry is the cost, and then the drag's error:

| Iterations | SciPy | Now | Now, from readings with no noise |
|---|---|---|---|
| 40 | 4653.5, 0.063 | 4633.0, 0.055 | 12.7, 0.040 |
| 60 | 4637.7, 0.055 | 4622.1, 0.081 | 10.2, 0.027 |
| 70 | 4634.0, 0.054 | 4621.1, 0.083 | |
| 110 | 4622.6, 0.080 | 4620.8, 0.087 | |
| 130 | 4622.1, 0.081 | | |

The true drag has a misfit of 4653.3, and the least has 4602.8. SciPy's 0.055 came from stopping early, near the best moment, which only the hidden truth could tell. The tutorial keeps its 60 iterations.

For 2.6 million smoothed and bounded values, the search alone takes 1.24 s of processor time and 0.69 s of waiting for each gradient, and holds 1.0 GB. It took 1.50 s, 1.49 s and 2.4 GB.
That is one run of each, side by side on a busy machine.

## Released logbooks

The plan was to go on from the best point in one. But a logbook holds gradients under a hash of their points, and no point. Only the same build of SciPy could find them again, and the
hash also covers the engine's version. They are still read and never changed, and the changelog says how to carry the best point over.

## A lack of memory

The search told a backlog of messages from a failure of the model by the words "give the job more memory". The runtime now reports it as a refusal, as it does recorded rows that outgrow their room.
