# A cluster from the first releases took no limits or shares

**Seen.** `restore` brought none back, and said nothing.

**Found by.** An independent test of backups.

**Cause.** Whatever had no note counted as set at the end of the release's time.

**Fix.** With no note, only what has a value counts as set.

**Test.** `a_ledger_of_the_first_releases_takes_the_rights_that_it_has_not_set`.

**Cost.** Those releases left no trace of a share that was undone, so another cluster's backup can
open it.
