# Two lives of a log shared a term, and ledgers parted for good

**Seen.** A lone controller was restored from a backup, and worked for a while before the others returned. They then deleted the pages and
inputs of its first life. With three controllers, an old disk left their ledgers different for good, so results came and went with the leader.

**Who found it.** A tester, in the first form of the [transcripts](../transcripts.md).

**Cause.** A restored controller used the same terms and indices again, so nobody could see that entries had been forgotten. A witness kept what
it had applied of the first life, or overwrote what the others had applied of the second.

**Fix.** A controller that starts with no majority of others to vouch for it takes a term from the date and a random number. A controller
whose applied entries differ from the leader's refuses it, and takes a new log once that leader has a majority (`parting.rs`).

**What failed.** The first form checked only entries, and seed 2 of `parted logs` met a snapshot. A checksum of the ledger in each entry was
rejected, since two controllers could then give up their logs together.

**Test.** The scenes `second life` and `parted logs`.

**Cost.** Terms are now large numbers. This fix rested on the date, which [a later one](two-lives-and-a-clock.md) does not.

**The same bug in `late witness`.** That scene lost a result on 2 of 40 seeds before this fix. With both halves of the fix switched off in
a later build, it lost one on 7 of 120 seeds. With only the new term off it failed on 1, with only the refusal off on 2, and with both on
it failed on none. In the two stories that were read, the witness had been cut off and not stopped, so it kept what it had applied. It lacked
the result that was saved meanwhile, and said "no such job" once it came to lead.
