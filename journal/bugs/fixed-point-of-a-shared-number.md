# A shared unknown had no gradient on two ranks

**Found by** an independent test of solvers and products.

**How it showed.** Newton's method for a basin's level failed in reverse on any count but one.

**Cause.** Each rank's part of the cotangent was judged by itself. The parts cancel, and never shrink.

**Fix.** Where the finished traces show that all ranks hold an unknown alike, the rule gives each the mean of the parts. Comparing the values as the job runs was rejected, since a level field looks the same.

**Test.** `test_a_shared_unknown_may_be_found_by_newton` in `python/tests/test_checked_solves.py`.

**Cost.** One more sum for each such unknown in each term.

**Limits.** An unknown that only some of the ranks share, or that lies in one array with a rank's own, is still judged by its parts. That can fail a job, and gives no wrong slope.
