# Gauges collected in an inner loop were mixed up

**Seen.** On four ranks a slope was 6.40 for 0.63.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** `collect` received from any source, so a fast rank's next turn could take a slow one's
place.

**Fix.** In an inner loop each sender is named.

**Test.** `python/tests/test_gauges_in_loops.py`.

**Cost.** Nothing that was measured.
