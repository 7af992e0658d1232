# An adjoint's stages repeat their work

**The problem.** With [the plain adjoint](plain-adjoint.md), WENO's reverse pass still took 12 forward runs. Its step has three stages, with an exchange between them. The reverse step repeats the first two,
and each stored dozens of arrays for its own adjoint. Those two kernels took over three times as long as the same stages of the first pass.

| Option | Outcome |
|---|---|
| Repeat all that leads to a kernel, or none of it, as pointwise kernels did | Not tried on stencils. A state that skips a stage would bring in all of that stage's adjoint. |
| Replay each stage twice when the adjoint is written | Not built. Equal expressions are written once, and only the cutter knows where kernels end. |
| **A least cut between arithmetic and traffic** | Chosen, for pointwise kernels too. |

**What it gains.** The small WENO case's reverse pass went from 12.0 first passes to 5.7, with the same checksum. The large one takes 4.5 on one thread, and large shallow water 5.8.
These are the best of four runs on a loaded machine.

**What it costs.** Adjoint kernels are longer. Blocks are left out, since a repeated stencil would deepen their halos.

## Against JAX

`bench/kinds.py --sizes small` ran before this change, on one core of a loaded machine. These are how many times as fast the sweeps were. Their geometric mean is 1.9, and the aim is 3.

| WENO | Shallow water | Flood | Tracers | Acoustic | Particles | Mesh | Closure | Conjugate gradients |
|---|---|---|---|---|---|---|---|---|
| 6.0 | 3.9 | 4.2 | 2.2 | 2.1 | 1.6 | 1.4 | **0.64** | **0.51** |

The solver spent about a fifth of its time in the kernels that make its noise, whose remainder is now a subtraction. It also stores the terms of three exact sums in each turn, two of which are equal without a preconditioner.
The closure's time is in its products and in `tanh`, which the reverse step repeats. The large cases have not been timed against JAX.
