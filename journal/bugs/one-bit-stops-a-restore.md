# One wrong bit stopped a whole restore

**Seen.** All results' files were whole, and none came back.

**Found by.** An independent test of backups.

**Cause.** The catalogue had one copy.

**Fix.** It is written twice. The first whole copy is used, and a damaged one is named.

**Test.** `test_a_damaged_catalogue_costs_no_result`.

**Cost.** The catalogue's size again.
