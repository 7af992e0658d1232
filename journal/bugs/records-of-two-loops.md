# Rows of a second loop vanished

**How it showed.** A probe that moved to another rank between two loops of one length lost the second loop's rows.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** A record was dropped if a lower rank wrote the same part as often, in whichever loop.

**Fix.** It is dropped only if that rank writes it in the same loop, under conditions that no message and no loop's state goes into.

**Test.** `test_each_loop_keeps_the_rows_that_its_rank_records` in `python/tests/decompositions/test_edits.py`.

**Cost.** None.

Dropping nothing was considered. The main job records a volume on 512 ranks in 20,000 steps, which would be ten million rows to gather, at 256 bytes each by the planner's account.
