# Roots of zero, and ties in a Hessian

## The problem

"Zero times anything is zero" drops a root's infinite slope when its cotangent is zero. That is wrong if a square made the zero, since `sqrt(h)**2` has a slope of 1. The hidden slope is of second order, and version 0.4.0 carried a second cotangent for it through states, branches, messages and solvers. Each test by someone else [found](bugs/far-roots-lose-their-slope.md) [another](bugs/roots-behind-solvers-and-sums.md) [way](bugs/a-root-times-a-level.md) round it, and two wrong slopes were still known. No finite piece of a second-order calculus is complete.

## Roots

| Option | Outcome |
|---|---|
| Follow more products | Not built. The last extension left 31 of 900 random expressions wrong. |
| Give the root a slope of 0 | Not built. It is wrong with no failure. |
| **Always send the infinite slope back, unless `where` discards the root** | Chosen. It reaches the gradient only if the zero moves with `wrt`. |

This rule had been rejected before, because it also fails a cell that no gauge sees, and a wave speed that is multiplied by a mask. We now pay that price, since the remedy is one `where` under the root. No example needs it.

The root sends a positive infinity, not a NaN. A NaN is the [mark of an infinity](bugs/kinks-taken-for-marks.md), which passes squares of zero, and a square that has underflowed must drop the one and keep the other. Beside a custom rule of the model's own it is a NaN, since a rule that clips would make a number of an infinity. The limit of 1e-140, below which a cotangent counted as zero, has gone.

**Powers.** `powers.rs` in the adjoint's crate rewrites a product of roots before any derivative is taken, so gradients and tangents share it. The product gets a selection, which discards the root where it is zero and takes the power's derivative there. The value is the product's less an exact zero, so no bit changes. For `h * sqrt(h)` the gradient needs no real power, because the chain rule already gives 0, and the selection only tells the root so. The same pass makes `cbrt(h**3)` fail, whose cube dropped the infinity and left a slope of 0.

**Two wrong guesses,** both about a root that does not change in its loop.

- The square's selection first tested its two factors. One of them holds the state, so from before the loop the root could not see that it was discarded. It now tests the root alone.
- Hoisting moved such a root out of the block of its `where`, and the job failed though the model had discarded it. A root that depends on `wrt` now stays in place if a `where` follows it. It is then computed in every step of a gradient.

**Grouped steps** failed right models on large tiles, such as `where(wet, x / sqrt(depth), 0)`. We suspected a slice, but there were three other causes.

- A fixed root reached the wider frame by a message, which hid its `where` or its power.
- A fixed root left the loop, and so could not see a `where` that changes with time.
- The selections that keep a halo's kinks from being counted hid a power, as in `sqrt(h)**2`.

`powers.rs` now sees a square, and a power such as `h * sqrt(h)`, through those selections. So grouped steps count no kink there either. A loop with a fixed root that may be zero is not grouped, since the tracer does not know `wrt`. That costs such a model the gain of grouping, which we have not measured. Taking a rank's own cells past the message would keep the gain and show the `where`, but not the power, so it was not built.

**What stays a convention.** A root of a sum of squares, or of a product of two zeros, has a slope of 0 and counts as a kink.

## Ties

The side of a tie is that of the first order that differs, which may be any order. Version 0.4.0 followed the second in a *leaning*, which passed through states and messages as a subnormal number. It [lost its size, and could underflow](bugs/a-leanings-mark-is-too-small.md). Now the tangent breaks a tie, and one that it leaves has the gradient's convention. So `maximum(r * r, 0)` has half its curvature at 0, and counts as a kink.

Leanings also failed a root of a zero that moves slowly, as in `cos(norm(r))`. The rule for roots does not do that by itself, because `r * r` drops the infinity. But the tangent `2 * r * dr` moves with `r` wherever the direction is not at rest. So `hvp` adds that tangent under the root, in the cells where both are zero, and the rule for roots then fails the job.

## Cost

The figures are `plan`'s estimates of a reverse pass, in forward runs, for the weir of `test_a_weir_is_planned_within_five_forward_runs`.

| | 0.4.0 | Now |
|---|---|---|
| The weir | 6.6 | 5.6 |
| The same with a small number under its root | 5.1 | 5.1 |

We had expected 4.5. What is left above that is the care for infinities behind the weir's quotient, which the second row has too. The coastal model's roots have a number added, so none of this is written for it.
