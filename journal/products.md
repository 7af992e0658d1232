# Products are rewritten programs

**The problem.** A study of a real strait had its best fit, and then needed one job for each of 468 observations to get error bars. Finite differences were no way out: across wetting
and drying their Hessian products were 67 to 7,000% wrong at every step.

**The design.** `crates/products` turns a traced program into another, on the client. Its forward run or its gradient is the product.

| Product | The new program | Its job |
|---|---|---|
| `vjp` | Each record is a term, weighted by a new input. | Gradient |
| `jvp` | Each term and record is replaced by its tangent. | Forward |
| `hvp` | The same, for the misfit | Gradient |
| `gauss_newton` | The same, with `stop_gradient` on the residuals' tangents. Or else a `jvp` and a `vjp`. | Gradient |

The first plan was a new `Goal` for each. It was not built, since every goal would have entered the job's identity, the ledger, the planner and the comparison. No part of the cluster changed.
The reference, its fallbacks and a whole-grid program all go through the same rewrite.

## Decisions

- **Rows and winning writes.** Data may decide which steps write an output, and which of several writes stands. A static rule would have refused records under `when` or in a loop. So a first job records
  each write's step and number in place of its values. Without messages, nearly all of the model is then dead code.
- **Adjoint fields** are gradients for an input of -0 that is added while tracing, and never stored. The proof, the lift and the grouping of steps see an ordinary read, and halos add up as any gradient's do.
  A second call with one name was first looked for at the call. That refused every loop, since bodies are traced twice.
- **A message** alternates values and tangents. Two stacked halves would copy faster, but a receive may have more room than was sent.
- **Solvers** got no operation of their own. A `Role` on `Op::Custom` names their parts, and the tangent copies those parts under new contexts. The tangent is then a solve of the same form, whose gradient is exact.
- **Infinities.** With the adjoint's rule that zero times anything is zero, `2 / (1 / x + 1)` would have a tangent of 0 at `x = 0`, and not 2. So divisors and functions add `t - t` for their tangent `t`. Products do not, so masks still work.
- **Outputs.** A model with no misfit, or with a proved misfit and an unproved output, carries no reference. Always adding one would slow such gradients by a second run, so `linearize` traces again with `compare_outputs`.

## Speed

These are the coastal model on one block of 256 x 256 x 16 cells, for 400 steps on one thread. The machine was heavily loaded, and each is a single run unless it shows a range.

| | Seconds | |
|---|---|---|
| Forward | 1.8 to 2.0 | |
| `jvp`, at first | 8.2 | 4.1 forward runs |
| `jvp`, with quick kernels | 5.2 to 5.8 | 2.8 to 3.2 |
| Gradient | 11.2 | |
| `gauss_newton` in one job | 21.7 | 1.9 gradients |
| `hvp` | 30.3 | 2.7 |

A block suspected every output of a quick kernel of a vain NaN. A tangent's kernel also makes the state, which the next kernel compares with zero, so the whole sweep took the guarded path.
Kernels now say which outputs follow a guarded product.

One job for `gauss_newton` keeps the tangent in every snapshot, and repeats it with every step. Taking it out of the repeats would break the checksums that hold repeated states to the first pass. So the residuals' tangents now
pass from a `jvp` to a `vjp`. The one job remains for compared models, whose reference holds other residuals, and for residuals in inner loops, in over 64 places, or of over 2^25 numbers.

On a quiet machine of 32 cores, with one run each, the ratios were these. The aims were 2.5 forward runs, 1.5 gradients and 3 gradients, on 1024 x 1024 x 16 cells. That grid was given 400 steps and 150 s,
which was too little, so it has no figure. Nor did JAX finish the larger grid here in its 110 s.

| Cells | `jvp` | `gauss_newton` in two jobs | `hvp` |
|---|---|---|---|
| 512 x 512 x 16 | 1.87 | 1.57 | 2.51 |
| 128 x 96 x 8 | 2.42 | 1.59 | 2.08 |
| The same, in JAX | 2.75 | | 2.33 |

A second try on 1024 x 1024 x 16 cells, with 200 steps and 105 s, ran out too. So it was measured by the CPU time of all processes, on eight threads of a heavily loaded machine, with one run each.
The difference between the two rows leaves out what a job does only once. The tangent misses its aim, and why it is so much dearer than on the smaller grids was not found.

| Steps | Forward | Gradient | `jvp` | `gauss_newton` | `hvp` |
|---|---|---|---|---|---|
| 20 | 4.8 s | 23.1 s | 8.3 s | 35.4 s | 75.1 s |
| 200 | 16.1 s | 105.1 s | 49.8 s | 158.8 s | 328.8 s |
| Ratio for 200 | | | 3.1 | 1.51 | 3.1 |
| Ratio of the differences | | | 3.7 | 1.50 | 3.1 |

On 16 plain ranks, with 256 x 256 x 16 cells and two threads of the loaded machine, one run gave 1.98, 1.54 and 2.87.

### An attempt at the three aims

These are seconds of CPU in the cluster's processes, on 1024 x 1024 x 16 cells, 60 steps, 32 ranks and four threads, after a run that compiled. The machine's load was 16 to 29, on 32 cores.

| | Three runs | Ratio of medians | Aim |
|---|---|---|---|
| Forward | 3.9, 4.1, 4.4 | | |
| `jvp` | 14.0, 11.4, 10.7 | 2.8 | 2.5 |
| Gradient | 23.4, 23.6, 23.0 | | |
| `gauss_newton` | 33.7, 33.7, 31.1 | 1.44 | 1.5 |
| `hvp` | 84.5, 85.1, 77.6 | 3.6 | 3 |

**The floor.** A sum's tangent makes one operation two, and a product's makes it four. The momentum kernel's source has 201 operations, loads and stores, and its tangent's has 493, which is 2.45 times as many.
That count does not weigh a line by its layers. So the aim for `jvp` leaves almost nothing for the caches, which must hold twice the fields. `hvp` differentiates that program, so its floor should be near 2.45 gradients.
`gauss_newton` is a `jvp` and a gradient, which at that floor would be 1.43 gradients. By samples, the kernels alone took 2.7 and 3.3 forward runs in two runs of `jvp`, and 4.1 gradients in one of `hvp`.

**The guess** was that the tangent's care for infinities is what costs. Leaving that care out is unsound, but bounds what a cheaper form could gain. The variants took turns, on a machine with up to twice as much load as cores.

| | `jvp`, 60 steps, five runs | `hvp`, 20 steps, three runs |
|---|---|---|
| As it is | 10.6 to 16.0, median 13.9 | 24.4 to 29.3 |
| With no `t - t` | 12.3 to 17.8, median 14.6 | 19.6 to 27.0 |
| With plain products too, in place of guarded ones | 11.7 to 17.6, median 15.5 | 22.9 to 25.5 |

No gain stands out from the noise, so nothing was changed. In the opposite order the last variant seemed to cut `hvp` from 33 s to 22, but there the other always ran just after a gradient, which uses half the memory.
A grid of 256 x 4096 cells, whose rows are shorter, did not help `jvp` either: 15.3 to 19.6 s, for forward runs of 3.9 to 4.6. Narrower tiles, and fewer steps in a sweep for twice the fields, were not tried.

## Random programs

Of 3,000 programs beyond the usual 400, none broke the identity between `jvp` and `vjp` or the Hessian's symmetry. 273 were refused, for a custom rule or a number that was not finite, and the test does not check that such a refusal was needed.
Differences of gradients confirmed the Hessian's product in 2,347 of the other 2,727. The generator plants ties and roots at rest, which spoil differences, but the rest were not looked into one by one.

Mistakes were planted to try the check of products at kinks. With the wrong side of every tie, symmetry alone failed none of 400 programs, and one-sided differences failed five.
Only six programs reach that check, and a tie broken by one operand's tangent alone passed both.

The check has since been made stricter. A refusal now needs a custom rule in the program, or a run that meets a root, a logarithm or a divisor of zero. Differences on the direction's side must confirm every Hessian product, unless the misfit or a comparison jumps within 1e-11.
Of 700 programs, none showed a wrong product. Four of the usual 400 are refused behind an infinity though their gradients count no kink, which is a known issue.
A tie that is broken by one tangent alone still passed 200 programs, so `test_both_tangents_break_a_tie` tries every pair of rates.

## The posterior

Lanczos's method in blocks lets a block's products run side by side. The first version used it even when every mode was asked for. Beside an eigenvalue of 1e18 it lost one of 5, so that case now scales the whole matrix,
and the other refuses eigenvalues above 1e13.

Smoothing gives a cell only about the variance `sigma**2`: the tutorial's error bars reach 0.66 with a `prior_sigma` of 0.5. Subtracting the modes from `sigma**2` could therefore be negative. The variance outside the modes is found by probes instead.

These are for the tutorial on 799 wet cells, with no bounds. Its truth is smoother than a draw from the prior. `test_posterior.py` has a twin experiment whose truths are such draws.

| Modes | Next eigenvalue | Error bar, rms | Cells whose truth is within it |
|---|---|---|---|
| 30 | 46 | 0.240 | 99% |
| 60 | 1.9 | 0.142 | 90% |
| 100 | Under 0.1 | 0.125 | 86% |

| Method | Iterations | Gradients | Products | Cost |
|---|---|---|---|---|
| L-BFGS | 80 | 96 | 0 | 4627.507 |
| Gauss-Newton | 9 | 23 | 126 | 4627.478 |

So Gauss-Newton does about twice the work, and is not the default. Its inner loop has no preconditioner but the prior. One from the earlier iterations' products was not tried.

## What a review found

A block of Lanczos's method finds only as many modes of one eigenvalue as it is wide, or as rounding adds. Thirty cells that were read equally well, beside weak readings of the rest, gave 24 modes of the 50 asked for,
and an error bar of 0.75 for 0.0995. The search now starts again with twice the width whenever a block's worth of eigenvalues are within a quarter of each other. One block as wide as all the modes was not tried: it would have only two passes at today's cost.

A tangent of 0 came from behind an infinite diagonal of `tridiagonal`, and from a misfit that had overflowed. Both now fail, as the gradient does. `hvp` found [no curvature behind a kink](bugs/curvature-behind-a-kink.md).

`allreduce` of an extreme had no tangent, since its rule passed for a model's own. Writing it without a rule would add a collective to every forward step, so the tangent transposes the rule instead.

**Products that fail where the gradient works** were looked at again, and none was mended. The gradient proves a zero from the orders of a few operations behind it. A tangent meets the infinity first, so it would have to carry an order beside every value, and dropping its alarm, which was built and run, gave the flat case its 0 but also 0 for the slope 2 of `1 / (1 + 0.5 / x)`. A custom rule's tangent is the transpose of its rule, which need not be linear. `test_a_product_finds_a_zero_that_the_gradient_does` is expected to fail.
