# Marks in a table of casts were values

**Found by** an independent test of how data is read.

**How it showed.** -999 was a salinity, a depth in the top layer, and a longitude of 81 degrees east.

**Cause.** Only NaN was missing, and any longitude was wrapped.

**Fix.** `observations/marks.py` makes a gap of a negative or huge mark far from all else, and asks for `missing` for other marks that stand apart. An impossible angle is off the grid. The gauges' rule was not used, since it needs a record in order.

**Test.** `test_a_mark_is_no_value` in python/tests/test_observation_files.py.

**Cost.** A true 99 or 999 far from the other values needs `missing=[]`. Speed was not measured.
