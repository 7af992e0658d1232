# A total that each rank rounds was called proved

**Found by** an independent test of rank counts.

**How it showed.** A chaotic model on a grid that used `comm.allreduce(own.sum())` ran on plain
ranks with no comparison, and had another gradient on each rank count.

**Cause.** The proof for plain ranks began with the rules for blocks, which make such a total exact.
Only its second attempt followed rounding.

**Fix.** The proof is told which program will run, and follows rounding in every attempt for plain
ranks. It also follows it into and out of a custom rule. A count of integers is exact, and stays
proved.

**Test.** `test_a_total_that_each_rank_rounds_is_compared` and `test_an_exact_total_is_proved`.

**Cost.** Such a model now also runs on one rank, unless it runs on blocks. That was not timed.
