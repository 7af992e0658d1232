# A revocation missed a file after a restore

**Seen.** After the folders were put back from a backup, `revoke` said that it was done, and the
newest file still worked.

**Found by.** A tester of the operator's tools.

**Cause.** The first fix numbered revocations by the ledger's stamp, which goes back with the
backup.

**Fix.** The number is at least the leader's date too. A wrong clock alone still cannot lower it,
but a restore together with a clock that has gone back further can.

**Test.** `tests/test_access.py`.

**Cost.** Nothing that was measured.
