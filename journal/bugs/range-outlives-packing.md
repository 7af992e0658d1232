# A valid range outlived an array's packing

**Seen.** After `ds.ice.fillna(0)`, the flags for land and coast in packed sea ice reached the model as concentrations of 2.5.
With a range in 64-bit integers, valid depths became NaN. A list of `netCDF4` variables lost its masks.

**Found by** a tester of the clients.

**Cause.** xarray drops the packing and keeps the range, which is in stored numbers. The guard looked only at values outside that
range, and let them be missing if the file had them at all, valid or not.

**Fix.** A value may become NaN only if the file calls it invalid. An unpacked array that has such a value of a packed variable
with the same range is refused. Each part of a list is made an array before its mask is looked for.

**No fix for the rest.** An array whose coordinates do not name its file either has nothing that shows the packing, and
flags that arithmetic has moved are no longer the file's. Refusing all floats with a range in
integers would refuse `{"sst": ds.sst.fillna(0)}`, which is right.

**Wrong guess.** The first fix still took one valid depth that was far from the others for a mark. A second tester showed that it
missed `ds.fillna(0)`, after which only the coordinates name the file, and a mean of flags, which is off by rounding.

**Test.** `test_flags_outside_a_packed_range_do_not_become_values` and those after it, in `python/tests/test_stored_values.py`.

**Cost.** The file is opened again, and the variable is read in parts if the array has values on both sides of the unpacked range. That was not timed.

**Left by the fix.** A third tester showed that joined files keep only the first one's name, so a later file's flags pass. A sum of valid values that
equals a flag is refused, where it was read before the fix. That is loud, and the bug was silent, so the fix stays.
