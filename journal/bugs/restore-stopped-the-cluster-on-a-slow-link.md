# A restore stopped the cluster on slow links

**Seen.** With links of 20 Mbit/s and a catalogue of 7 MB, `restore` never ended, and no user could change anything meanwhile.

**Found by.** An independent test of operators' tools.

**Cause.** All users' rights, with the iterates of their calibrations, were one entry of the log. An append had 3 s whatever its
size, and was then sent again from its start. A merger's entry holds a whole ledger, and had the same limit.

**Fix.** Each user's calibrations are an entry of their own. An append with rights or a merger may take any time while it moves,
as a snapshot may.

**Cost.** One more request for each user who has calibrated.

**Test.** `calibrations_come_back_user_by_user_and_undo_no_right`. Only the script that found it narrows the links.
