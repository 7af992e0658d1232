# A rank with no gauges made tracing panic

**How it showed.** Weighing empty samples by a plain profile panicked.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** The check of plain arrays took the last label of an empty axis.

**Fix.** An empty piece agrees with any whole.

**Test.** `test_a_rank_may_have_no_gauges_to_weigh` in `python/tests/decompositions/test_edits.py`.

**Cost.** None.
