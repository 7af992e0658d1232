# Saving a result ended in a traceback

**Seen.** Times with a zone, and cells made by `stack`, ran well and then failed in xarray's writer.

**Cause.** Coordinates were passed on as pandas held them, and no file format has those types.

**Fix.** Stacked axes are saved as their levels, times in UTC, categories as their values, and periods
and intervals as text. Whatever else a writer rejects is an `InputError`.

**Test.** `test_any_coordinates_can_be_saved`. **Cost.** A saved file does not name the zone.

**Found by.** The review of 282d52d that listed the known bugs.
