# A smoothed fit jumped with the rounding of its mean

**Found by** an independent test of the fix for a mean outside the bounds.

**How it showed.** A change of 1e-12 in one cell of `prior_mean` moved a converged fit by over a sigma.

**Cause.** An exact test of whether the mean passed its bounds evenly chose between two priors.

**Fix.** The excess that all cells share stays in the mean, and only the rest is cut off. That is continuous in the mean.

**Test.** `test_a_level_mean_outside_level_bounds_is_the_priors_as_it_stands`, with one cell nudged.

**Cost.** Nothing was measured.
