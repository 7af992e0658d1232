# Models in any layout

## The problem

Kernels take `[layer, y, x]`. Veros writes `[x, y, z, time]`, updates boxes with `.at[2:-2, 2:-2]`, and
picks time levels with integers that trade places. Its kernels got the right gradient from Ebbtide, but
most of their work ran one operation at a time, and in places we were slower than `jax.jit`.

## The design

Four passes run before differentiation, so the adjoint needs no new rule and fuses as the forward does.

- **Axes are found, not declared.** Each instruction is read as the subscripts of an `einsum`, and axes
  that line up are joined in a class. Vectors and literals take no part: one `dx` may serve along both
  `x` and `y`, and would join them. A class gets a place, or is split.
- **Splitting and transposing are one pass.** Planned as two, they needed the same lazy bookkeeping:
  `t[2:-2, 2:-2, :, 0]` is traced as a slice, a window and a reshape, with a useless fourth axis in
  between. One table of parts and places serves both.
- **Rotation is a rewrite of its own**, to a constant index and a roll of the state. It is right whether
  or not the axis is then split. An index is proved periodic by running the integers for 60 steps, and
  showing by induction that each gains the same in every 60. That covers `(n + 1) % 3` and a counter
  in the state alike. Any other index selects among the parts, after a small gather that keeps its error.
- **A box update is a select of a window.** A sum of windows would turn -0 into +0, so only a box set in
  literal zeros is a window alone.
- **Strips stay in place** unless they come from nearby cells and have work on both sides. A periodic copy
  reads the far side of the array, which a kernel that streams rows has not yet computed.

We did not build the alternatives: strided layouts inside kernels, which would vectorise along 15 layers, or
unrolling the time loop three times in place of the roll, which triples the compiling.

## Measured

Veros 1.7.0, unchanged but for its `update`, `allocate`, `for_loop` and `solve_tridiagonal`, on 90 x 60 x 15 cells,
with one thread. JAX ran the same functions under one `jit`, with `scan`, `checkpoint`, and Veros's solver in pure JAX. The machine had a load of
100 to 250 on 32 cores, so these are **processor seconds** for one gradient, from three warm runs. Ours count the client, the node and the
worker; JAX's only the call. The sides did not take turns. The figures steer, and are not for the record.

| Veros's routines | Steps | JAX | ecb15ab | Now | JAX over now, by medians |
|---|---|---|---|---|---|
| Tracers, with isoneutral mixing | 20 | 9.7 to 11.4 | 4.7 to 5.5 | 1.32 to 1.67 | 6.3 |
| Tracers, with superbee advection | 40 | 1.9 to 2.5 | 1.5 to 2.0 | 0.42 to 0.82 | 3.8 |
| Turbulent energy, with its loops over layers | 40 | 1.7 to 1.9 | 4.0 to 4.4 | 0.54 to 0.62 | 3.3 |
| Momentum tendencies and friction, with a time step of ours | 40 | 1.4 to 1.6 | 5.6 to 8.4 | 0.69 to 1.22 | 2.1 |

Every misfit had the bits of ecb15ab's, and every gradient was within 3e-12 of JAX's. "Now" includes the other
changes to kernels since ecb15ab. The target of 5 is met on one of the four.

`examples/channel.py`, at 128 x 64 x 16 cells and 200 steps, took 0.97 to 1.30 s as it is written. Rearranged by hand to
`[z, x, y]`, with no time index and no box updates, it took 1.22 to 1.28 s, the two taking turns. Its serial JAX
version took 6.7 to 6.9 s.

The passes left the programs of the coastal model and of `flood`, `drifters` and `groundwater` as they were, on the
ranks that we compared, at 1 and 9 ranks. On one rank `coupled` changes, and took 0.42 to 0.52 s against 0.44 to 0.47 at ecb15ab.

## What it costs, and what is left

- Inputs are transposed once, so a rank holds a second copy of each for a moment.
- Larger kernels take longer to compile. The first call of the isoneutral case took 17 processor seconds, of
  which about 16 were compiling, against 12 at ecb15ab.
- A loop over `n` layers still chooses among `n` values in each layer, so it is unrolled only up to 64.
- A level whose halo is never written stays in the state, since nothing proves the halo constant.
- Plain instructions keep their order. A slice of a vector that follows a halo update can therefore delay
  work to a later kernel. The momentum step has three large kernels.
- `profile` finds unfused work by compiling again in the client. Sending it with the profile would have changed
  a stored format. It counts elements, since timing every instruction would slow the run that it measures.
