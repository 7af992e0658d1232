# An opened file that was saved over itself was lost

**Seen.** `eb.open(path).assign(...).to_netcdf(path)` emptied the file, and then failed to read it.

**Found by** the developer who made `with_gauges` lazy.

**Cause.** `eb.open` holds no handle between reads, so nothing stopped xarray from emptying the file before it read the arrays.

**Fix.** A dataset with unread arrays, and each array that is taken out of it, is of a subclass whose `to_netcdf` and `to_zarr` load them first, if the target is a file in use.

**Wrong guess.** A shared lock on the file was considered, but would not have covered classic NetCDF or Zarr.

**Test.** `test_unread_inputs_may_be_saved_over_their_own_file`.

**Cost.** `type(opened) is xarray.Dataset` was false, and a dataset that xarray built anew from such
arrays had no guard. [Wrapped writers](../saving-over-unread-files.md) have since replaced the
subclasses.
