# Less arithmetic in the adjoint

## The problem

A prototype's adjoint of the coastal model was faster for three changes to its arithmetic: it
reassociated the linear part, contracted multiply-adds, and read a group's last state in place of
solving for it again. Each was tried here. Only the last is kept, and it gains little.

Times are one tile's kernels (about 66 x 27 x 16) on a heavily loaded Zen 5, on synthetic values.
Variants took turns in one process, and each figure is the median of 15 to 61 ratios of thread time.
"Cold" goes round 16 tiles. Equal kernels differed by up to 4%, and a change to a graph also sends the
search for its layout elsewhere. The *textbook* model is the coastal one as its equations are written,
with no factors combined by hand.

## Reassociation: not kept

The prototype's linear part has 136 layered operations a step, and 99 after its optimiser. Counting
each multiply-add as two, that is 137. So all of its gain is contraction. Ours already carries signs
and constants symbolically, and adds terms before it sums them over the layers.

Four more rewrites were built (`b91c534`). These are the operations on the largest arrays in a reverse step:

| Rewrite | Coastal, two steps | Textbook, two steps | Coupled | Drifters |
|---|---|---|---|---|
| None | 357 | 508 | 24 | 519 |
| Gather factors with fewer axes, through sums, shifts and common factors, where a value has one user | 357 | 508 | 24 | 519 |
| The same where all its users can take the factor for nothing | 357 | 502 | 24 | 519 |
| Hand a constant through additions, and fold it into such a factor | 357 | 504 | 29 | 516 |
| Never multiply a constant out before a cotangent forks | 357 | 526 | 27 | 516 |

The flood and groundwater examples kept their 202 and 82, and no rewrite changed how many values are
read at offsets. The guess that an adjoint has chains of factors was wrong: nearly every cotangent forks.

For a bound, every constant multiple, negation and flat mask was deleted from the linear part, which
gives wrong answers. The coastal adjoint lost 4% of its operations, and took 0.95 to 1.05 of the time.
The textbook's lost 8%, and took 0.87 to 0.91. A best placing of constants might win a third of that.

Folding a mask into a flat factor would save three selections a step. It was not built: a NaN that the
mask now hides would reach an output, and send the tile to the guarded kernel for the rest of the job.

## Multiply-adds and shorter solves: not kept

Solves have [since been given multiply-adds](multiply-adds.md).

The generated source was patched. On SSE2 a multiply-add was emulated exactly, by splitting and
rounding to odd, with no care for overflow. Cold, forward and adjoint, for groups of two steps:

| Change | AVX-512 | AVX2 | SSE2 |
|---|---|---|---|
| Contract every product that has one user, and those of the solves | 0.94, 0.99 | 0.97, 1.03 | 8.0, 6.5 |
| One product fewer in the chains of a solve | 0.95, 1.00 | 0.99, 1.02 | 1.01, 0.99 |
| Pivots from leading minors, with no division in the chain | 0.93, 1.00 | 0.96, 0.99 | 0.94, 0.96 |
| Contraction, for four steps in strips | 0.98, 1.01 | 0.96, 0.96 | |
| Minors, for four steps in strips | 0.95, 1.07 | 0.94, 0.96 | |

Minors gain about 5% forward at every width, and nothing sure in reverse. But these were unscaled, so
they overflow or underflow in a long column, and the operation must solve any system. Scaling takes a
second division a layer unless the diagonal is the same in all of them.

## The last state: taken out again

A group's last step reads velocities in a halo that it computed itself, and that the exchange then
delivers. [An earlier trial](fewer-exchanges.md#what-failed) promised that the two agree "in every cell
that is read". That is unsafe, since merging equal expressions gives a value new readers.
`assume_equal` (`b175e8d`) names a region, which no pass can make untrue, and the reverse step checks for
itself that nothing reads outside it. Roots, powers and checked integers count as reading every cell, so
that the kinks and the errors stay the same. No bit changes.

| Adjoint | Operations | Solves | Read at offsets | Cold, AVX-512 | Cold, AVX2 |
|---|---|---|---|---|---|
| Two steps, with the earlier kernels | 387 to 357 | 11 to 9 | 50 to 49 | 0.96 | 0.95 |
| Four steps, with the earlier kernels | 789 to 759 | 23 to 21 | 102 to 101 | 0.97 | 0.95 |
| Two steps | | | | 1.12, 1.13 | 1.04, 0.98 |
| Three steps | | | | 1.05 | 0.96 |
| Four steps, in strips | | | | 1.00, 1.01 | 0.95, 0.97 |
| Textbook, two steps | 558 to 508 | 11 to 9 | 54 to 53 | 0.98 | 0.97 |
| Textbook, four steps | | | | 0.98 | 0.98 |

So it gains about 3% with AVX2, and with AVX-512 nothing, or less. The kernel reads two more layered
arrays, which probably costs what the arithmetic saved. They also lower its work for each element
copied, which decides whether it runs in strips. It raised the formats of programs and problems
to 8. It was later deleted, since a gradient then rested on a promise that another crate made and nothing
checked. Saved programs that hold the promise still open, and it is ignored.

## The estimate of the reverse pass: not changed

`plan` is low on a tight budget, with or without `waitany`. A diffusion on 8 ranks and one thread, in
processor time on the same loaded machine, with its halos received in up to five ways:

| Grid | Roomy: estimate, measured | Least budget: estimate, measured |
|---|---|---|
| 32 x 32 | 1.8 to 2.2, 2.2 to 4.1 | 2.7 to 3.0, 2.6 to 4.1 |
| 256 x 256 | 2.6 to 3.0, 3.4 to 7.3 | 3.5 to 4.0, 4.4 to 6.0 |
| 768 x 768 | 2.6 to 3.1, 2.9 to 4.4 | 3.7 to 4.2, 5.7 to 6.5 |

The model prices every access alike, though a plain run of a light stencil stays in the cache and
snapshots do not. It also leaves out checksums and the disk level. The missing cost came to between 1
and 14 ns for an element of the state in each step, which is too unsure to build in.
