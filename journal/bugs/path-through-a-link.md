# A path with `..` after a link named another store

**Seen.** `run/../sea.zarr` was read from the working folder, and a NetCDF result could not be saved there.

**Found by** an independent test of inputs and results.

**Cause.** xarray takes out `..` by its letters.

**Fix.** It is given paths whose links are resolved.

**Test.** `test_a_path_that_climbs_out_of_a_link_is_the_systems`.

**Cost.** None is known, and none was measured.
