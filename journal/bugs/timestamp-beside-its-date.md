# A time beside its own date was refused

**Seen.** A data frame with `time` and `date` was refused with a false cause.

**Found by.** A tester of the clients and connectors.

**Cause.** The columns were joined as text, whatever they held.

**Fix.** A whole time is taken if its row's date agrees, and a duration is a time of day.

**Test.** `python/tests/test_gauge_wording.py`.

**Cost.** Nothing that was measured.
