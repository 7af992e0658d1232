# An older backup opened a share that had been closed

**Seen.** On a replaced cluster, restoring an earlier copy let a former guest fetch everything.

**Found by.** An independent test of backups.

**Cause.** A backup did not say when anything was decided, so the last to be restored won.

**Fix.** [A decision keeps its moment](../order-of-decisions.md) through backups and restores.

**Test.** `test_each_limit_and_share_comes_from_the_later_backup`,
`decisions_are_ordered_by_ancestry_through_any_backups_and_restores`.

**Cost.** A catalogue and a restored ledger hold about 20 bytes for each earlier leader.
