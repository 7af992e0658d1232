# Any collective of 1.0 passed for a count of the ranks

**Seen.** A total over `2 * bcast(sigma)**2` failed the comparison if `sigma` was 1, and counted on
every rank with `compare=False`. No release had this.

**Found by.** The checker of the last fixes.

**Cause.** A divisor counted the ranks if any collective behind it had been given 1.0.

**Fix.** The divisor must be the sum of ones itself, with no other scaling that one rank lacks.

**Still open.** A total over `allreduce(1.0) * len(x)` fails the comparison.

**Test.** `test_a_shared_total_counts_once_whether_or_not_it_is_compared`.

**Cost.** None that was measured.
