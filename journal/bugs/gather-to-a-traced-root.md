# A gather to a traced root counted on one rank only

**How it showed.** The misfit was 0 for 30.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** The result was marked as the same on all ranks, though all but the root get zeros. The copies that were then left out were the real rows.

**Fix.** It is no longer marked. The job is compared as it runs.

**Test.** `test_the_rows_of_a_traced_root_count` in `python/tests/decompositions/test_edits.py`.

**Cost.** The comparison.
