# A restored cluster refused a file that was granted after its backup

**Seen.** A cluster was backed up before it had granted any file. After a restore, its later files were
refused, as in 0.3.0. With one grant before the backup, they all worked.

**Who found it.** An independent test of operators' tools.

**Cause.** A token is honoured only by a ledger that has its issuer's revocations. A ledger named itself
in that list with its first grant, so an earlier backup did not say whose revocations it held.

**Fix.** A backup always names its own ledger.

**Test.** `test_the_first_file_works_after_a_restore_though_it_came_after_the_backup`.

**Cost.** Such a file also works if it was revoked after the backup, until the operator repeats that, as
for any other file. Backups that were taken before this fix stay as they are.
