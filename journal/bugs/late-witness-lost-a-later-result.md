# A result that was saved while a witness was away was lost

**Seen.** The controllers started from old disks, and the only machine that knew of a lifted retention stayed away
for 400 s. A result that was saved meanwhile passed the old retention, and left every disk.

**Found by.** An independent test of [the earlier fix](late-witness-lost-a-result.md).

**Cause.** Only groups from before the doubt were held, as a witness cannot know later ones. It knows their retention.

**Fix.** While a machine is unheard, a claim that lapses under a retention from before the doubt is withheld, and no
withheld claim runs out. A merger gives it the longer retention if the two ledgers disagree. Holding the files alone
would not do, since no ledger would have the receipt.

**Cost.** Beside a dead machine, retention frees quota but no disk, and the ledger keeps each such receipt, until the
machine is drained or the retention is set again. A cluster that is yet to be upgraded cannot note who is unheard,
and still has the bug, which a test that is expected to fail shows.

**Test.** `what_lapses_while_a_machine_is_unheard_stays_until_that_has_had_its_say`.
