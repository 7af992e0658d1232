# Some containers lost their coordinates or masks

**Seen.** `ds.data_vars` was not flipped, and a list of masked records showed -9999.

**Found by.** A tester of the clients and connectors.

**Cause.** `data_vars` has `variables` without coordinates, and NumPy drops the masks in a list.

**Fix.** Only what has `coords` counts as a dataset. Lists are stacked with their masks.

**Test.** `python/tests/test_grids_of_files.py` and `python/tests/test_stored_values.py`.

**Cost.** Nothing that was measured.
