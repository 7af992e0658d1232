# A new ledger took a stale list of revocations for whole

**Seen.** A revoked user fetched a result after a lone controller was reinstalled.

**Found by.** An independent test of the ledger and of access.

**Cause.** Half of the former members were enough.

**Fix.** The list has an entry for each former member that has not given its own. Earlier tokens get
503 until each has, or is drained, or the operator runs `salvage`.

**Test.** The scene `former member`.

**Cost.** After such a reinstall, users wait for a machine that is off, or for the operator.
