# A new dataset emptied the file of its arrays

**Found by** a review of the readers.

**How it showed.** `xr.Dataset({...}).to_netcdf(path)`, with unread arrays of `eb.open(path)`, left the file empty.

**Cause.** xarray empties the file before it reads, and only Ebbtide's own subclasses read first.

**Fix.** xarray has no hook there, so its `to_netcdf` and `to_zarr` are wrapped to read first when
the target is such a file. Holding the file open would stop all other writers, and guards neither
Zarr nor NetCDF-3. A new dataset in dask's chunks, and `save_mfdataset`, were [guarded
later](chunks-saved-over-their-file.md).

**Test.** `test_so_may_a_new_dataset_of_them` in python/tests/test_saving.py.

**Cost.** Such a save holds its arrays in memory.
