# A retention that was reset came back with an earlier backup

**Seen.** Under 0.3.0, a user's retention was set, backed up, reset and backed up again. A new cluster
that was given both backups, in either order, had the retention.

**Who found it.** An independent test of operators' tools.

**Cause.** Such a backup does not say when anything was decided, so its limits date from its own moment.
Only those with a value got that date, so any value won against a reset.

**Fix.** Each retention gets the date, with or without a value. If the backups cannot be ordered, the
longer retention holds. Other limits delete nothing, and stay as they were.

**Test.** `a_retention_that_a_release_has_reset_does_not_come_back_with_an_earlier_backup`.

**Cost.** A retention that was set between two such backups is lifted by the earlier one, if a restart
lies between them too. The operator must then set it again.
