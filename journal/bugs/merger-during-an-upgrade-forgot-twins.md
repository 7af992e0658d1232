# A merger during an upgrade forgot the second results

**Seen.** Two ledgers that had saved the same jobs were merged while a node still had 0.5.0. Some results were called
lost though their twins were whole, and the twins' files stayed after every removal.

**Found by.** An independent test of [the rule for deletions](../deleting-results.md).

**Cause.** The format of 0.5.0 has no place for twins, so they were dropped from the logged merger.

**Fix.** The controller that made the merger remembers them, and chooses once the upgrade has ended. Burying them
unseen, as 0.5.0 does, can delete both copies.

**Still open.** If that controller restarts first, or never leads again, the twins are forgotten. No file is deleted.

**Test.** `a_twin_that_an_older_version_could_not_note_is_chosen_all_the_same`, which covers the ledger's part only.
