# Python crashed if the user held a file with text open

**Seen.** A gradient of `xr.open_dataset(path)` ended in a segmentation fault, if the file had a valid range and names of stations. 282d52d read it rightly.
So did one of a path that the user had open for writing, in 282d52d too.

**Found by** a tester of the fix for [flags in joined files](range-outlives-packing.md).

**Cause.** The NetCDF library crashes after a file with strings is opened and closed beside another handle of it. The search for flags did that for every array with a range.

**Fix.** Every opening of a user's NetCDF-4 file goes through `open_netcdf`, which takes an image in memory if the file is held. Handles that write are flushed first, so that the image is up to date.

**Wrong guess.** The first flush came after the file's time had been noted, so the file was refused as changed. And a tester of this fix showed that a writer was missed
if its path was relative and Python had changed its folder, so such a handle now goes by its file's name.

**Test.** `test_a_file_with_text_may_be_held_open`.

**Cost.** While a file is held for writing, each opening searches Python's objects for its handles. That was not timed.

**Limits.** A writer that is no plain `netCDF4.Dataset` is not found, so its file is opened as before. One of NetCDF-3, or with `diskless=True`, is not flushed, so what is on the disk is read.
