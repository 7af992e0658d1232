# A prior counted on every rank in `cells * s + s`

**Found by** the fix for [a prior beside its share](a-prior-beside-its-share.md).

**How it showed.** The job failed its comparison.

**Cause.** A term was taken apart into one part for each value, so the share and the copy had one weight.

**Fix.** If those weights are neither copies nor shares, the terms are taken apart again with the two sides of each sum kept apart. That counts only if nothing is then left in doubt. Always doing so would double the parts at each turn of a recurrence.

**Test.** `test_a_prior_counts_once_in_one_sum_with_shares_of_the_same_array`.

**Cost.** Such a model's terms are examined twice while it is traced.

**What is left.** A review found that `(cells + 1) * s` still fails its comparison, as in 0.3.0. Giving the first rank the weight of the run on one rank, and the others none, was built and run. It mended that term. But it also took `k * comm.size`, which is refused as a mistake, and would put the weight of one rank in place of any other that the model wrote. So it was undone. `test_a_prior_counts_once_in_one_product_with_its_shares` is expected to fail.
