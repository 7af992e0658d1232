# Error bars were finite where nothing bounds a value, and the reverse

**Seen.** Three sources seen by two gauges through a solver had finite bars. Three inflows with a
prior, and cells that were all read but smoothed, had infinite ones.

**Cause.** Fixed thresholds told free directions from soft ones, whatever the products' errors. The
smoother's own small eigenvalues also passed for a lack of readings.

**Fix.** Soft directions get products of their own, which have only the square of the error, and
whose disagreement measures it. A direction is free if its curvature is lost in that. If this would
free a value that has a prior, the posterior is refused. An input with no prior is not smoothed.

**Test.** `test_bars_are_infinite_only_where_nothing_bounds_a_value`,
`test_a_solvers_error_neither_bounds_a_value_nor_frees_one`,
`test_without_a_prior_smoothing_changes_neither_the_least_nor_the_bars`. Of 2,500 more problems,
held against fractions, 2,494 were right to 3%, five were refused, and one had two finite bars that
should be infinite. That one had a reading 1e9 times as exact as the others, and errors of 1e-12 in
its products.

**Left at first.** Of 600 problems with a reading 1e10 to 1e14 times as exact as the others, 28 were
wrong and 89 refused. [A later fix](error-bars-beside-an-exact-reading.md) took that up.

**Cost.** One more product for each soft direction.

**Found by.** An independent test of calibrations and their error bars.
