# `units` and `datum` did nothing

**Seen.** With a column `Stage (ft)`, both were accepted, and the readings stayed in feet.

**Found by.** A tester of the clients and connectors.

**Cause.** They apply only to `eta`.

**Fix.** They are refused if the table has other quantities and no `eta`.

**Test.** `python/tests/test_gauge_wording.py`.

**Cost.** Nothing that was measured.
