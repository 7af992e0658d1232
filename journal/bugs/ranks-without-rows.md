# Conjugate gradients refused two ranks that had no rows

**How it showed.** A system of three rows on five ranks was refused, as if they all held the same one. **Found by** a tester of ordinary models.

**Cause.** Two empty results have one recipe, and so passed for a shared value.

**Fix.** An empty result has no cotangent to share, and is left out.

**Test.** `test_several_ranks_may_have_no_rows`.

**Cost.** None.
