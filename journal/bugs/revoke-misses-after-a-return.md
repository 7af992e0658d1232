# A revocation missed after a return with a slower clock

**Seen.** `revoke` succeeded, and the file worked.

**Found by.** An independent test of the ledger and of access.

**Cause.** Revocations were numbered by the date.

**Fix.** A token [carries the revocations that it has seen](../order-of-decisions.md#tokens).

**Test.** `test_a_revocation_holds_after_a_return_with_a_clock_that_has_gone_back`.

**Cost.** A token has 17 more characters, and 34 for each leader under which its user was revoked.
Earlier versions refuse it.
