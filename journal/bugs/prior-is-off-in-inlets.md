# A smoothed prior was not the stated one near coasts

**Seen.** With a `prior_sigma` of 0.5, cells had from 0.40 to 0.64.

**Cause.** The noise was scaled before it was smoothed, by a guess from each cell's distances to the
coast.

**Fix.** The smoothed noise is divided by its own standard deviation. That is exact up to 4,096
cells. Beyond, cells that are far apart share a probe. In open water the worst cell was off by 0.02%
for lengths up to 10, and by 2.5% (0.9% rms) for a length of 30.

**Test.** `test_the_prior_is_as_stated_in_corners_and_creeks`.

**Cost.** Smoothed fits change. Each begins with up to 4,096 smoothings: 0.24 s of processor time
for 100 x 100 cells and a length of 3, and 2.3 s for a length of 10. If the start is not the
`prior_mean`, the first iteration only goes to a nearby field that the prior can express, and may
raise the cost.

**Wrong guesses.** I expected a few corrections to express a level start in the new prior. Twenty
left it up to 35% off among islands, so the start is now run as it is, outside the variables.

**Found by.** The list of known issues, and an independent test of error bars.
