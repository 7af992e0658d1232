# Crossed mergers dropped a result

**Seen.** Two ledgers had parted, and each had saved the same job. Each then took in the other, as it had been. When
those two were merged, the result was no longer served.

**Found by** the seeded test of [retentions](../retentions.md), in 1 of 652 seeds. No cluster has shown it.

**Cause.** Each merger keeps its own of the two claims. Each ledger then knows the other's claim and lacks it, which
looks like a removal.

**Fix.** If both hold a claim of the same user, and each knows the other's, neither has removed it.

**Cost.** None is known. That the two mergers also [deleted each other's copy](crossed-mergers-deleted-both-copies.md)
was fixed later.

**Test.** `a_result_stays_though_each_ledger_has_kept_its_own_of_two`.
