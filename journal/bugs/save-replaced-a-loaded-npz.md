# A result replaced the `.npz` that its job had read

**Seen.** With `np.load(path)` as the inputs, `save(path)` overwrote them.

**Found by** an independent test of inputs and results.

**Cause.** Only xarray's `encoding` was asked where inputs came from.

**Fix.** `sources_of` asks NumPy's archives, netCDF4's variables and Zarr's arrays too, and a join names all its files.

**Test.** `test_a_state_is_not_replaced_by_the_run_that_goes_on_from_it`.

**Cost.** None is known, and none was measured.
