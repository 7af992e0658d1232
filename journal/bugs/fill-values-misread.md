# Fill values were misread

**Seen.** A Zarr 3 mask with a `fill_value` of 1 made the sea land. Gaps that xarray marked by 0 in
Zarr 2 were values. So was an `_Unsigned` value that was never written.

**Cause.** In each, one stored number may be a value or a gap, and the reader chose one meaning.

**Fix.** In Zarr 3, 0 and 1 are values, customary marks such as -9999 are gaps, and any other fill
that occurs is refused until a `missing_value` settles it. NetCDF's default in an `_Unsigned`
variable is refused likewise. In Zarr 2, zeros are also refused if another array shows that xarray
wrote the store, or if they stand apart from all the other values.

**Still open.** A store that is not consolidated, in which xarray wrote gaps as 0, has the same
bytes as one in which Zarr wrote real zeros with its default fill: `diff -r` finds no difference in
their metadata. No reader can get both right, and refusing both would refuse every plain Zarr 2
array that holds a zero. So where neither sign shows, the zeros are values.

**Test.** `python/tests/test_stored_values.py`.

**Cost.** Some files that held such a number as a value now need a `missing_value`.

**Found by.** The review of 282d52d that listed the known bugs.
