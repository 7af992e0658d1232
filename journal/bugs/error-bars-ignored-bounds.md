# Error bars ignored `bounds`

**Found by.** A review of the known issues.

**Seen.** A value on its bound got the bar of a free one, and half of its draws lay outside.

**Cause.** The posterior is a Gaussian round the best values.

**Fix.** It is refused if a bound lies within 2.5 standard deviations, where two bounds narrow a bar by 4.5%. `ignore_bounds` gives the old answer, and the file then says so. Truncating each cell's own Gaussian was turned down, since a bound also narrows the cells that are correlated with it. Expectation propagation would need their dense covariance, and was not built. Rust's `GaussNewton::posterior` makes the same check.

**Test.** `test_error_bars_are_refused_where_a_bound_would_narrow_them`.
