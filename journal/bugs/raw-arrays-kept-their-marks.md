# Arrays of Zarr's and netCDF4's own kept their marks

**Seen.** In a dict, a Zarr array with a fill value of -9999 gave that as a value. So did a `netCDF4` variable after `set_auto_mask(False)`. After `set_auto_scale(False)` it gave packed integers.

**Found by** a tester of the clients.

**Cause.** The guard looked only at `attrs`, which lacks Zarr's fill value, and which netCDF4 does not have.

**Fix.** Such an array is refused if it is packed, or if it holds a mark.

**Test.** `test_an_array_of_zarrs_own_is_refused_if_it_holds_its_mark`, and the one after it.

**Cost.** It is read once or twice more.

**Caused by the fix.** A tester of the fix found that `zarr.ones` was refused in Zarr 2. A fill value of 1 is now a mark only in an array with xarray's axes.
The test is `test_zarrs_array_of_ones_holds_values`.
