# Tails ran out of turns

**Found by** an independent test of the fixes to the solvers.

**How it showed.** A long river, and a pond that empties, failed with the defaults. Version 0.3.0 had solved both.

**Cause.** Such elements take 3.4 times the turns of the whole, and were given 1.6 times `most`.

**Fix.** They get four times. A solver that holds an inner loop, or lies in one, keeps the lower bound, since planned memory grows with the product.

**Test.** `test_a_slow_tail_and_a_pond_that_empties_need_no_larger_most` in `python/tests/test_checked_solves.py`.

**Cost.** Memory is planned for the record of that many turns' messages.
