# A slice hid an axis

**Seen.** `{"boundary": depth.sel(lat=50), "depth": depth}` gave a misfit of 62 for 366.

**Found by.** A tester of the clients and connectors.

**Cause.** The first array's coordinates won, and the slice's lone `lat` took the place of the
falling axis.

**Fix.** A coordinate with axes comes before a lone value.

**Test.** `python/tests/test_grids_of_files.py`.

**Cost.** Nothing that was measured.
