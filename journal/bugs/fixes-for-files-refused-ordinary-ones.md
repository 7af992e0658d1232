# The fixes for tables and ranges broke ordinary files

**Seen.** `23-Mar-24` was turned round by a note that showed `yyyy-mm-dd`. A column `observer name`,
a note on a tidal epoch, a row without its last cell, and unchanged data from Zarr or `concat` with
a valid range were refused. No release had these. An array with axes but no coordinates was paired
by the dict's order.

**Found by.** A tester of the fixes to the front end.

**Cause.** Each new rule was wider than its reason.

**Fix.** Only `yy-mmm-dd` turns such a date. An origin needs a date. A short row is refused only at
an open end of the file, or if its number is like the next column's. Customary marks need no file.
An array with no coordinates is refused between two directions.

**Test.** `python/tests/test_gauge_wording.py`, `test_stored_values.py` and
`test_grids_of_files.py`.

**Cost.** Nothing that was measured.
