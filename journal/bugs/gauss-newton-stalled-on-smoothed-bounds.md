# Gauss-Newton stalled on a smoothed field with bounds

**Found by** an independent test of the fix that put the bounds on smoothed values.

**How it showed.** On a linear model with no prior it went uphill, and then blamed a kink at twice the least cost.

**Cause.** The inner conjugate gradients know the bounds only by their forces. Those also act where no reading resists, so the system had no solution. The search learnt the nearly flat directions of its runaway steps, and could then no longer find the forces.

**Fix.** The inner loop ends before a step that would take a value far past its bound, as Steihaug's does at a trust region.

These are 32 random fits with no prior, of 100 iterations each. L-BFGS-B reached the least in 27.

| | Reached the least | Stalled short of it | Ran out of iterations |
|---|---|---|---|
| Before | 15 | 17 | 0 |
| Limit only the line search | 12 | 3 | 17 |
| Leave the forces out of the inner loop | 27 | 0 | 5 |
| **End the inner loop** | 28 | 0 | 4 |

Leaving the forces out took 170 iterations on seven fits with a prior, against 78.

**Test.** `test_gauss_newton_fits_a_smoothed_field_with_bounds_and_no_prior`.

**Cost.** Three more smoothings for each product. Those seven fits took 59 iterations before.
