# Arrays in chunks emptied the file that they were saved over

**Seen.** A new dataset of `eb.open`'s arrays in dask's chunks left their file empty. So did `save_mfdataset`, a `DataTree`, and a Zarr store that was given as an object.

**Found by** a review of the readers, and an independent test of the clients.

**Cause.** Only two classes' writers were wrapped, only a path counted as a target, and chunks were left alone because they may be larger than memory.

**Fix.** All of xarray's writers [read first](../saving-over-unread-files.md). An array in chunks is loaded if its graph holds a reader of the target.

**Test.** `test_so_may_a_new_dataset_of_them`, `test_several_files_may_be_saved_over_each_other`, `test_chunks_from_elsewhere_are_not_loaded_to_be_saved_there`.

**Cost.** Such a save holds those arrays in memory. A `save_mfdataset` that was imported by name before the file was opened cannot be wrapped, so it refuses that file.
