# A prior counted on every rank beside shares of the same value

**Found by** an independent test of rank counts.

**How it showed.** A model added `cells * log(sigma)` and also `log(sigma)`. The prior counted once
for each rank, so the job failed its comparison, or was wrong with `compare=False`.

**Cause.** All uses of one value were weighed together, and their sum was neither copies nor shares.

**Fix.** If the sum is neither, each use is settled by itself, by its line and its order on that
line.

**Test.** `test_a_prior_counts_once_beside_shares_of_the_same_value`.

**Cost.** None is known.
