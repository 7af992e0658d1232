# Tables with no names were refused as one gauge

**Seen.** Two data frames, or `pier/level.csv` and `weir/level.csv`, were one gauge with two
positions.

**Found by.** A tester of the clients.

**Cause.** They got one name before their positions were compared.

**Fix.** Those that are apart by more than rounding are named by their positions.

**Test.** `python/tests/test_gauge_sources.py`.

**Cost.** None.
