# A ledger that was taken back from the store aged everything at once

**Seen.** After a lone controller lost its log, `remove --older-than 60s` deleted a result that was a second old. A folder that had lain idle
for a week in all forgot a job that had just been interrupted, and its checkpoints. A result that was saved on a restored
ledger also got an earlier date once the newer transcript came.

**Who found it.** A tester.

**Cause.** A new ledger's stamps start at the date, while the old one's had stood still whenever the cluster was stopped. A merger goes on
from the later stamp, and ages were differences of stamps.

**Fix.** The ledger notes each such leap, and counts none of it towards an age (`ledger/leaps.rs`). Counting by the time that retention uses
was rejected, since filed receipts and released logs hold only stamps. A receipt whose stamps have other dates in the merged ledger carries its own.

**What failed.** The first form missed the leap when the merger was a new ledger's very first command, on 7 of 24 seeds.

**Test.** The scenes `idle ages` and `restored ages`, and `a_leap_ages_nothing`.

**Cost.** If both ledgers had news, all between their two stamps counts as a leap, so some results seem younger than they are. The web
page's lists and timelines still date such a result by the other ledger.
