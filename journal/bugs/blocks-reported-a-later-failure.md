# Blocks reported the later of two failures

**Found by** an independent test of blocks.

**Seen.** A check failed in step 4, and two blocks reported that the forcing ran out in step 30. Of two checks that failed in one step, they named the second.

**Cause.** A check of a field lags. A block that failed a read gave up its lagging checks, as if the others had gone on, though all lack a record alike.
A check of a plain number did not lag, and so overtook.

**Fix.** A record's bounds are tested before the read, as a failure of all. A check of a single value lags if an earlier check of its step does.

**Test.** `test_the_first_failure_is_reported`.

**Cost.** Such a check is noticed as late as the one before it. If it guards an index in the same step, the index's own error may be reported in its place.
