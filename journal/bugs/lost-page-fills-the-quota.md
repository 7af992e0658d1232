# Results on a lost page counted against a quota for good

**Seen.** With every copy of a page of receipts gone, its results could not be removed, and their owners were still charged for them.

**Who found it.** The author of the fix for unreadable pages listed it as a known issue.

**Cause.** A charge goes when its receipt is released, and only the page says whose receipts it has.

**Fix.** The leader counts all the receipts that it can read whenever a page is lost or comes back, and corrects the charges (`ledger/recount.rs`).
A count for each user on each page was rejected, since released pages have none.

**Test.** The scenes `lost page` and `found page`.

**Cost.** While a page is lost, each new leader and each change of a limit reads the archive once more.
