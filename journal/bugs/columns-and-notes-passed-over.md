# More columns and notes were passed over

**Seen.** Minutes of arc, a unit inside a column of words, predictions among the readings, two
datums, the errors' unit, a count's origin and a zone that began halfway were ignored. So were a
sheet's name and dates a month apart.

**Found by.** A tester of the clients and connectors.

**Cause.** The reader did not know that they bear on the readings.

**Fix.** Each is obeyed or refused. The reader still tells what a text is about by its words, so
more cases are likely.

**Test.** `python/tests/test_gauge_wording.py`.

**Cost.** Nothing that was measured.
