# Zarr's own arrays, a mark's neighbours and stretched cells

**Seen.** A `zarr.Array` in a dict was read with no scale and no gaps. A packed value next to NetCDF's
own mark became NaN in single precision. On a stretched grid, a gauge was compared with the cell whose
centre was nearest, though the file's bounds put it in the next.

**Found by.** A tester of the clients.

**Cause.** Only xarray's variables were decoded. Marks were compared after they were unpacked and
rounded. Bounds were not read.

**Fix.** Such an array is refused if it has attributes to apply. Marks are compared as they are stored,
wherever those numbers are at hand. A coordinate with one axis places gauges by its `bounds`.

**What failed.** A tester of the first version showed that it obeyed bounds which `assign_coords` had left
behind, and that they did not shape the program. They now count only if they lie around their points.

**Test.** The last two in `test_stored_values.py`, and `test_a_gauge_is_in_the_cell_whose_bounds_hold_it`.

**Cost.** Gauges on a stretched grid with bounds may move by a cell when they are added again.
