# A retention that was reset comes back with an earlier backup

This is open.

**Seen.** Under 0.3.0, a user's retention was set, backed up, reset and backed up again. A new cluster
that was given both backups, in either order, had the retention.

**Who found it.** An independent test of operators' tools.

**Cause.** Such a backup does not say when anything was decided, so its limits date from its own moment.
Only those with a value get that date, so any value wins against a reset. The retention can then delete
results that were meant to stay. One that was lifted by `--retention none` has a value, and stays lifted.

**Tried.** Each retention was given the date, with or without a value. If the backups could not be
ordered, the longer one held. That mended this case, but an independent review showed that it lost a
result. A backup from before any limit was set looks the same as one after a reset. Restored beside a
later one, in either order, it erased every retention, among them a user's own of a year. The operator
set the default of 15 s again, and that user's result was deleted. So the fix was undone. If a restart
lies between two such backups, nothing in them tells which story is true.

**Test.** `a_retention_that_a_release_has_reset_does_not_come_back_with_an_earlier_backup`, which is
expected to fail. `a_releases_backup_from_before_a_retention_does_not_erase_it` holds the other story.
