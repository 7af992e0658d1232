# Two smoothed fits that end badly against their bounds

**Found by** an independent test of the change that put bounds on the smoothed values. Both have
since been fixed.

**Seen.** With a `prior_mean` outside the bounds in two cells, the cost rose from 20 to 2,853 and the fit was called converged, where 0.3.0 reached 0.3.
With no prior, Gauss-Newton stopped at 169 and blamed a kink, where the least is 84 and 0.3.0 stopped at about 216.

**Cause.** A bound is now a hard constraint on the mean plus smoothed noise, so one such cell needs huge noise, which drags its neighbours. The second is
probably a step that passes the bounds too far.

**Fix.** [The mean is cut at the bounds](a-mean-outside-the-bounds.md), and [Gauss-Newton's inner
loop ends before them](gauss-newton-stalled-on-smoothed-bounds.md). The change stays, since the bug
that it mended spoilt fits that never reached their bounds.

**Tests.** `test_a_smoothed_priors_mean_may_lie_outside_the_bounds` and
`test_gauss_newton_fits_a_smoothed_field_with_bounds_and_no_prior` show them.

**Cost.** The pages of the two fixes give it.
