# A backup deleted the last copy of a result that nobody had removed

**Seen.** A cluster went back to a snapshot from while a job ran, or from before a result had got a second owner or
a longer retention. The next backup deleted that result's file, and exited with 0. No release had this.

**Found by.** An independent test of [another fix](backups-ended-after-a-lone-controllers-disk.md).

**Cause.** That fix took a group's burial for a removal. But an attempt that saved nothing is buried too, and a
ledger that has gone back buries results without knowing the claims that the backup has.

**Fix.** The shortcut is deleted. A result counts as removed only if the ledger has had the backup's moment or its
listing. Otherwise the backup is refused until it has been restored, as in 0.5.0.

**Test.** `test_a_removal_that_did_not_know_the_backups_owners_deletes_nothing_there`.
