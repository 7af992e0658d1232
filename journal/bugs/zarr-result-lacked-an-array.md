# A Zarr result lacked an array with a slash in its name

**Seen.** The gradient for `dh/dx` was saved, and xarray found no such array.

**Found by** an independent test of the clients.

**Cause.** Zarr takes both kinds of slash for the name of a group.

**Fix.** Such a name is refused when the file is written. An `.npz` takes it.

**Test.** `test_a_name_that_zarr_would_make_a_group_is_refused`.

**Cost.** The refusal comes after the job, whose result stays on the cluster.
