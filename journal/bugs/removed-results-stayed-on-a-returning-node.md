# Removed results stayed on a node that was away for days

**Seen.** The manual told operators to empty such a node's folder.

**Found by.** A reading of the code.

**Cause.** The ledger forgot a burial after two days, and no node deletes a result that is merely unlisted.

**Fix.** It [keeps the last 65,536](../deleting-results.md#machines-that-return-late), however old.

**Cost.** Up to about 1.5 MB in the ledger. A node that has missed more removals than that still keeps files.

**Test.** `a_machine_that_returns_after_weeks_hears_of_a_removal` and `old_burials_make_way_for_new_ones`.
