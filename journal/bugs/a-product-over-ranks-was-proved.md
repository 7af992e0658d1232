# A product over the ranks was called proved

**Found by** an independent test of rank counts.

**How it showed.** `allreduce(own.prod(), PROD)` was never compared, and a model that makes rounding
grow had another gradient than on one rank.

**Cause.** The rule for extremes took any reduction but the sum.

**Fix.** It takes only the least and the greatest.

**Test.** `test_a_total_that_each_rank_rounds_is_compared[product]`.

**Cost.** Such a model now also runs on one rank. That was not timed.
