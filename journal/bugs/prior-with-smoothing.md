# A smoothed prior did not end at its mean

**Seen.** With no observations and a `prior_sigma` that differed by cell, a mean 1 m deeper ended
0.16 to 6.26 m deeper, at a cost of 0. A `scale` that differed by cell changed the answer.

**Cause.** The change from the start was divided by the scale, smoothed, and multiplied by the scale
of another cell.

**Fix.** The model sees `mean + sigma * smooth((raw - mean) / sigma)`, in which neither the start
nor the scale appears. Smoothing the raw change alone would also reach a constant mean, but would
give a cell its neighbours' sigma.

**Test.** `test_a_smoothed_prior_alone_ends_at_its_mean`,
`test_the_scale_does_not_change_a_smoothed_prior`.

**Cost.** With smoothing and a `prior_mean`, the answer has the mean's fine detail and not the
start's.

**Found by.** The review of 282d52d that listed the known bugs.
