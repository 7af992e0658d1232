# A zonal mean came back upside down

**Seen.** With a file from north to south, an output with no `dims` that was no map had y rising,
and no coordinate to show it. Maps in the same result had y falling.

**Found by.** A tester of the files.

**Cause.** Nothing says what such an axis is. A zonal mean and a list of as many moments have one
shape, and only the first must be turned back.

**Fix.** The job is refused before it runs if an output with no `dims` has an axis that is about as
long as a flipped one that the model reads. The rows of a time loop and an axis of gauges are known,
and do not count. So is a map that is coarser than an input's by one factor both ways.

**What failed.** [Turning it by its length](fixes-for-channels-broke-right-models.md) mirrored lists.

**Limits.** An output of quite another length, such as a part of a map or a coarser profile, is in the model's
layout until it has `dims`. `np.stack([h[:4].sum(), h[4:].sum()])` may be a profile of two cells, which must be turned, or
the list "south, north", which must not. The two are one program. Refusing every such output would refuse every list.

**Test.** `test_an_output_that_may_run_along_a_flipped_axis_needs_dims`, and the one after it.

**Cost.** Such a model needs one call of `eb.label_output`, even if its length is a coincidence.

**Since then.** [A rule](../files-by-rule.md) has replaced the guesses described here.
