# A power of an infinity fails if its exponent is an input

**Seen.** `K0 / (1 + 5 Ri) ** n` fails where there is no shear. The second release was right.

**Found by.** A tester of the last fixes.

**Cause.** The fix for infinities takes any exponent that is no literal for a root's.

**Fix.** **Still open.** The exponent could be tested in each cell as the job runs.

**Test.** An expected failure in `python/tests/test_infinities.py`.

**Cost.** None yet.
