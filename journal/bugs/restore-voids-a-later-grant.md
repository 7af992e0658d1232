# A restore voided a file that the new cluster had granted

**Seen.** The file was refused, and its jobs were cancelled.

**Found by.** An independent test of backups.

**Cause.** An old revocation was held against any token with a lower number.

**Fix.** A restored revocation [spares the issuers that its backup does not
know](../order-of-decisions.md#tokens).

**Test.** `test_a_restored_revocation_spares_the_new_clusters_files_and_jobs`.

**Cost.** Up to two entries for each restored revocation.
