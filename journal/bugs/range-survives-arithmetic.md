# A valid range outlived arithmetic

**Seen.** `ds.u * 100` kept its range, and all but one of its values became NaN.

**Found by.** A tester of the clients.

**Cause.** A computed array was refused only if all its values were outside.

**Fix.** Any array in memory is refused if it has values outside its range, unless they are
customary marks, are in its file, or are one number that is far from all the rest. Once such an
array is saved, its file states the range, and that is obeyed.

A saved array with xarray's fill value of NaN is refused too, unless all that is outside is marks, or
a few spikes that are further from the rest than the rest is wide. One with another fill value is
refused if its range leaves nothing but zeros.

**No fix for the rest.** `[0, 1, 2, 40]` doubled and saved is the same file as a record with a spike of
80, and so is an array that was scaled in place and kept its own fill value. CF says that such values
are missing. Refusing all files with many values outside was tried, and refused some that netCDF4 had
written on purpose.

**Test.** `python/tests/test_stored_values.py`.

**Cost.** An array that is made by hand, with several such values, needs NaN in their place. So does a
file of xarray's whose bad values are just past its range.

**Since then.** [A rule](../files-by-rule.md) has replaced the guesses described here.
