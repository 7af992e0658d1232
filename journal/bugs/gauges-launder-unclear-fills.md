# Adding gauges turned unclear fills into values

**Seen.** A Zarr array that was refused passed through `ebbtide gauges`, and its gaps were then
zeros.

**Found by.** A tester of the clients.

**Cause.** The doubt was in the encoding, which is not saved.

**Fix.** It is saved as the attribute `unclear_fill`, which a `missing_value` settles.

**Test.** `python/tests/test_stored_values.py`.

**Cost.** None.
