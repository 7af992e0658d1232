# A retention that was reset came back with an earlier backup

**Seen.** Under 0.3.0, a user's retention was set, backed up, reset and backed up again. A new cluster
that was given both backups, in either order, had the retention.

**Who found it.** An independent test of operators' tools.

**Cause.** Such a backup does not say when anything was decided, so its limits date from its own moment.
Only those with a value got that date, so any value won against a reset. The retention could then delete
results that were meant to stay.

**The fix of 0.4.0.** Each retention gets the date, with or without a value. If two backups cannot be ordered, and only
one has the retention, it becomes `none`, as if the operator had set that. This outlasts what either would
have kept, whatever the default becomes, and no further backup shortens it.

**Cost.** A backup from before a retention looks the same as one after its reset, if a restart lies between
it and the other. So a retention that was set between two such backups is lifted, and the operator must set
it again. That also holds for a reset and a retention from two clusters that did not know each other's.

**Wrong guesses.** Each rule was run on all stories of two or three backups, with three defaults and four
retentions of a user's own, in every order. A story is *short* if the user then has less than the last backup
gave, at once or after that backup's default is set again. It is *lifted* if the user should have a
retention, and has none.

| The rule | Short, of 288 with two | Lifted | Short, of 31,104 with three |
|---|---|---|---|
| Any value wins, as before | 40 | 0 | 4,219 |
| The longer holds, and a missing one is the merged default | 8 | 46 | 1,637 |
| The same, but it is the shorter of the two defaults | 8 | 28 | 1,433 |
| The fix of 0.4.0 | 0 | 94 | 243 |

The second was the first fix. An independent review showed that it erased a user's own year, so that the default
of 15 s took that user's result once it was set again. The third keeps that year, but also where it had been reset.

Giving every unordered choice of a retention a new moment left no story short. But by the code, the backup of an upgraded
cluster could then no longer undo one that 0.3.0 had reset, so it was not taken. Stamps would order most backups, but
not those of two clusters, or of one that went back to old disks. That was not built.

**Test.** `a_retention_that_a_release_has_reset_does_not_come_back_with_an_earlier_backup`,
`a_releases_backup_from_before_a_retention_costs_no_result` and `no_two_backups_of_a_release_keep_less_than_the_later`.

## What that left

A retention remembered one moment. Of three backups, the first could win as the longer against the last, which it could not
be ordered with. The second then followed the first, and its retention held even if that was the shortest. And a retention
that was reset under 0.3.0, after a restore, came back with that backup and deleted a result, in 3 of 3 runs.

Retentions are therefore [no longer ordered](../retentions.md). The tests are `nor_do_three_backups_keep_less_than_the_last` and
`a_retention_that_a_release_has_reset_after_a_restore_does_not_come_back`. The cost above stays for new results, with backups of
0.3.0 and earlier: the two stories have the same bytes, and only the longer retention loses nothing in both.
