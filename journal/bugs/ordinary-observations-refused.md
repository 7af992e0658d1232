# Ordinary observations were refused

**Found by** an independent test of how data is read.

**How it showed.** Dates with a zone or as text, files with `crs` or numbered casts, and points in stretched cells were refused.

**Cause.** Only `datetime64` was a date, every number had to be a quantity, and a point's cell was that of the nearest centre.

**Fix.** Dates are read in any form, numbers with fewer axes than the points are left out, and cells follow `bounds` by the gauges' code.

**Test.** `test_times_and_angles_are_those_stated`, `test_a_float_is_read_as_its_archive_stores_it` and `test_a_point_is_in_the_cell_whose_bounds_hold_it` in python/tests/test_observation_files.py.

**Cost.** Not measured.
