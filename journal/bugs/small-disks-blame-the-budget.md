# Disks with too little room were reported as too small a budget

**Seen.** A job that needs snapshots on disk was refused for its memory budget, with no word of the disks,
if those had some room but not enough.

**Who found it.** It was left open by the fix for [wholly full disks](full-disks-blamed-the-budget.md).

**Cause.** The disks were named only if they had no room at all.

**Fix.** Any refusal that larger disks would avoid says so, and then names the budget that would do.

**Test.** `test_a_refusal_names_disks_that_are_too_small`.

**Cost.** A refused job is planned twice. That was not timed.
