# Every backup was refused after a restore and a removal

**Seen.** After the manual's own steps, `backup` said that the cluster may never have had a result.

**Found by.** An independent test of backups.

**Cause.** Only a ledger that had lived through a backup's moment could vouch for a removal.

**Fix.** A restore ends by logging the hash of its list of results, with those that it could not
read. A file that is damaged beyond use no longer holds up a backup.

**Test.** `test_backups_go_on_after_a_restore_and_a_removal`.

**Cost.** 32 bytes of the ledger for each backup that is restored.

**Wrong guesses.** Having the ledger know the backup's moment would also have vouched for results
that never came back, and misled mergers.
