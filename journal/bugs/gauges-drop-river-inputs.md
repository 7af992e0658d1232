# Inputs on an axis named gauge were dropped

**Seen.** `with_gauges` deleted `discharge(time, gauge)` and `weight(gauge)`.

**Found by.** A tester of the clients and connectors.

**Cause.** All that lay on the axes `gauge` and `reading` was taken for earlier readings.

**Fix.** Such an input stays if the gauges' names are the same, and is otherwise refused.

**Test.** `python/tests/test_saving.py`.

**Cost.** Nothing that was measured.
