# A ledger that was taken back from the store aged everything at once

**Seen.** After a lone controller lost its log, `remove --older-than 60s` deleted a result that was a second old. A folder that had lain idle
for a week in all forgot a job that had just been interrupted, and its checkpoints.

**Who found it.** The tester of operators' acts.

**Cause.** A new ledger's stamps start at the date, while the old one's had stood still whenever the cluster was stopped. A merger goes on
from the later stamp, and ages were differences of stamps.

**Fix.** The ledger notes each such leap, and counts none of it towards an age (`ledger/leaps.rs`). Counting by the time that retention uses
was rejected, since filed receipts and released logs hold only stamps.

**Test.** The scene `idle ages`, and `a_leap_ages_nothing`.

**Cost.** If both ledgers had news, all between their two stamps counts as a leap, so some results seem younger than they are.
