# A repeated date revoked nothing

**Seen.** Over HTTP, `Revoke` with the `until` of an earlier request answered 200 and voided
nothing.

**Found by.** A tester of the operator's tools.

**Cause.** The first fix took the same date for a repeated request.

**Fix.** Every revocation voids all that was granted so far. A request's number guards against
repeats.

**Test.** `tests/test_access.py`.

**Cost.** `until` no longer spares later files, nor bars later grants.
