# A weight that was not finite made land count

**Found by** an independent test of the proof of masked maps, before its release.

**How it showed.** A masked map was multiplied by a NaN for one layer, and then tested by `!= 0`. It was called proved, and had a different misfit on each rank count.

**Cause.** A zero times any flat factor was taken for zero, since a NaN would fail the job in the water too. A comparison turns that NaN into a number.

**Fix.** Nothing is known of a test of such a product.

**Test.** `test_what_only_resembles_one_is_not[a_test_of_a_weighted_map]`.
