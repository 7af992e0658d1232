# A fit converged at absurd values

**Found by** the trials of the search that measures each value's own units.

**How it showed.** Six cells that started at 1, with 30 noisy readings and no prior or bounds, ended at 6e25 and were called converged.

**Cause.** That is the true least. Cells that the readings hardly feel can fit their noise.

**Fix.** A least is not called converged if a value with no prior and no bound has passed a thousand times its input's start and scale, and that has gained under 1% of the cost's fall and under nine tenths of its rest. Keeping the search from going there was rejected, since a coefficient in a small unit needs just that.

A value that starts at zero has no size to pass. Huge values that fit the readings exactly cannot be told from such coefficients. Both are true leasts, and are still called converged.

The gain [no longer excuses](converged-on-a-far-plateau.md) such values, so a coefficient that must grow so far needs a `scale`.

**Test.** `test_a_fit_of_noise_by_absurd_values_is_not_called_converged` and the one after it.

**Cost.** One more smoothing in each iteration of a fit with no prior.
