# Adding gauges deleted other inputs

**Seen.** `with_gauges` deleted a satellite's map called `observed_sst`, so a model that used it only
if it was there gave a misfit of 1 for 13. The command's file also lost the mask's `coordinates`, and
a grid with both T and U points was then refused.

**Cause.** Earlier readings were known by how their names began. Saving dropped all of xarray's encoding,
which is where it keeps `coordinates`.

**Fix.** An input is an earlier reading only if it lies along the earlier readings or gauges. A map that
the new readings would replace, and a list that would pass for readings, are refused by name. Saving keeps
`coordinates`.

**Test.** `python/tests/test_saving.py`. **Cost.** None.

**Found by.** The review of 282d52d that listed the known bugs.
