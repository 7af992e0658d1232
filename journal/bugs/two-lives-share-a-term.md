# Two lives of a log shared a term, and ledgers parted for good

**Seen.** A lone controller was restored from a backup, and worked for a while before the others returned. They then deleted the pages and
inputs of its first life. With three controllers, an old disk left their ledgers different for good, so results came and went with the leader.

**Who found it.** The tester of the store, in the first form of the [transcripts](../transcripts.md).

**Cause.** A restored controller used the same terms and indices again, so nobody could see that entries had been forgotten. A witness kept what
it had applied of the first life, or overwrote what the others had applied of the second.

**Fix.** A controller that starts with no majority of others to vouch for it takes a term from the date and a random number. A controller
whose applied entries differ from the leader's refuses it, and takes a new log once that leader has a majority (`parting.rs`).

**What failed.** The first form checked only entries, and seed 2 of `parted logs` met a snapshot. A checksum of the ledger in each entry was
rejected, since two controllers could then give up their logs together.

**Test.** The scenes `second life` and `parted logs`.

**Cost.** Terms are now large numbers. If the date has gone back between the two lives, the witness may have the higher term, and the ledgers may still part.
