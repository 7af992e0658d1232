# A running total exhausted the tracer's memory

**How it showed.** Twelve surveys, each added by `where`, took 9.7 GB to trace.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** Each choice on the way to a term doubled the ways in which its parts were scaled, and all were listed.

**Fix.** The listing stops after 16 steps for each value of the rank. The term is then left as written, and the job is compared as it runs.

**Test.** `test_a_running_total_may_have_many_surveys` in `python/tests/decompositions/test_edits.py`.

**Cost.** The comparison.
