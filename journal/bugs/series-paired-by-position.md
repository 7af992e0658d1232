# Series were paired against their labels

**Seen.** Two series of the same stations in different orders were subtracted by position, as
inputs and as bounds.

**Found by.** A tester of the clients.

**Cause.** An index was dropped.

**Fix.** Labels of the same things in another order are refused, and so are falling times. The
coastal model checks the times of a series. Making them all DataArrays would have refused two
series with different times under one name.

**Test.** `python/tests/test_layouts.py`.

**Cost.** A series that is meant to be out of order needs `to_numpy()`.
