# Saving lost a file

**Seen.** `save` replaced the inputs' file if they had come through `with_gauges` or xarray. A kill
between two renames left no Zarr store.

**Cause.** Only a path that was handed straight to the run was spared. A folder cannot be renamed
over another.

**Fix.** xarray's note of its source is followed. Arithmetic and `np.load` leave no such note, so a
file that is no result and holds an array with the name of an input is spared too. Stores change
places in one `renameat2`. A file system without that, such as NFS, still takes two steps, but the
old store waits beside its name as `NAME.replaced-1.zarr`, where nothing deletes it.

**Test.** `python/tests/test_saving.py`, `an_exchange_in_steps_never_deletes_the_old_store`.

**Cost.** A file in the way is opened first. One that holds an input's name must be deleted by hand.

**Found by.** The review of 282d52d that listed the known bugs.
