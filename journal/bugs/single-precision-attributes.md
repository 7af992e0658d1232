# Marks in single precision were missed

**Seen.** Beside doubles, `missing_value = -999.9f` was read as a value, and cells on `valid_min =
0.1f` became NaN. `with_gauges` failed on a variable that it did not need.

**Found by.** A tester of the clients and connectors.

**Cause.** A float was widened bit for bit, which is not the number that was written.

**Fix.** The number as it was written is a mark too, and a range takes the wider of the two. A
variable that cannot be decoded is passed on as it is.

**Test.** `python/tests/test_stored_values.py` and `python/tests/test_saving.py`.

**Cost.** Nothing that was measured.
