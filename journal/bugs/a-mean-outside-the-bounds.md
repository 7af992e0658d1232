# A prior's mean outside the bounds ruined a smoothed fit

**Found by** an independent test of the fix that put the bounds on smoothed values.

**How it showed.** With two shoals in the mean, the cost rose from 20 to 2,853, and the fit said `converged`. Version 0.3.0 reached 0.3.

**Cause.** The values were the mean plus a smooth change. To lift one shoal by six sigmas to its bound, that change lifted all its neighbours too.

**Fix.** The mean is cut at the bounds. With no smoothing, what is cut off acts as a constant force that presses the cell on its bound, and it now does so with smoothing too, divided by the cells that are smoothed together. With no readings the fit is therefore the cut mean. A mean that passes its bound by the same number of sigmas everywhere has no such detail, and stays as it is.

Only cutting the mean was rejected, since it forgets how far outside the mean lies. Clipping the values in place of bounding them was rejected, since its least lies on kinks.

**Test.** `test_a_smoothed_priors_mean_may_lie_outside_the_bounds` and the two after it in `python/tests/test_dense_fits.py`.

**Cost.** One more smoothing at the start.
