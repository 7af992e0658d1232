# A valid range was applied to converted values

**Seen.** After `ds["sst"] -= 273.15`, every value was NaN and the misfit was 0.

**Found by.** A tester of the clients and connectors.

**Cause.** Arithmetic in place keeps the attributes and the encoding, so the array passed for its
file's.

**Fix.** Values that a range would drop from an array that xarray has read must be found in its
file. Otherwise it is refused.

**What failed.** A test of whether the values lie on the packing's lattice was dropped on paper:
this very offset keeps them there.

**Test.** `python/tests/test_stored_values.py`.

**Cost.** The variable is read again from its file, but only if it has values outside its range. It
is refused if that file has gone.
