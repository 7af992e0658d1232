# The Python layer, and the coastal model's arithmetic

## Updates in place

NumPy code is full of `x[i] = y` and `x += y`, and traced arrays are immutable. This was settled by
reasoning, not by measurement.

| Option | Why not, or why |
|---|---|
| Let `+=` rebind the name | After `old = u; u += du`, NumPy has changed `old` and we would not: a wrong answer with no error. |
| Make an array a mutable box | Right for names, but views, and arrays that a loop's body closes over, would need tracking to be refused. |
| Refuse both, and name the functional form | Chosen. `+=` stays for scalars, where NumPy rebinds too. |

## Inputs that hold integers

A bathymetry in whole metres must have a gradient, yet only floats do, and index arrays must stay
integers. The first attempt traced the model, and traced it again if its default `wrt` named an
integer input. The first trace could itself fail, when the input started a loop's state. So an input
becomes floats as soon as the job or `default_wrt` names it.

## The coastal model

It differs from its serial definition in ways that save work on 3-D fields:

- Salt is held as its difference from the ocean's, which removes a subtraction and a source term.
- Every change of velocity is divided by `dt / (2 dx)`, and the open-face mask multiplies it back.
- The salt equation is multiplied by the new layer thickness. Only fixed maps then multiply its right
  side, so the adjoint does not need that side's value.
- The bands of the column solves are 2-D, with single-layer updates at the surface and the bed.

Against serial JAX the gradients differ by at most 1.6e-12 on 64 x 32 x 16 cells, and 4.6e-13 on
256 x 256 x 16, both over 200 steps.

Fourteen further rewritings were timed, as kernels on one 64 x 32 x 16 tile, on a busy machine. Times
are microseconds a step. These are the single changes; seven combinations of them and of others took
182 to 195 forward, and 584 to 602 in the adjoint.

| Form | Forward | Adjoint |
|---|---|---|
| As written, three runs | 184 to 185 | 598 to 607 |
| The cross velocity from four shifts, with no shared pair, two runs | 172, 184 | 586, 533 |
| The diagonal from per-layer constants | 188 | 607 |
| Sinking from a column sum, then a running sum | 185 | 606 |
| The surface slope's force kept out of the pressure | 189 | 612 |
| The speed at the bed from single layers | 186 | 602 |
| The layers' slope from a 3-D height | 186 | 595 |
| The wind added after the mask | 188 | 601 |

Only the first may gain anything, and its two runs disagree by as much as it gains. None was adopted.
