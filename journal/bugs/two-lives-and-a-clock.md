# An old disk and a clock that was set back stopped the cluster

**Seen.** The log had two lives, as in [the earlier bug](two-lives-share-a-term.md), and the date went back between them. When the witness
returned, no job was saved again in 18 of 72 simulated runs. With one controller of each life left, no result was served in 8 of 12.

**Who found it.** The author of the earlier fix read it from the code, and expected the ledgers to differ. A developer
wrote the scenes. No run showed two ledgers, only clusters that had stopped.

**Cause.** The earlier fix had the witness yield to a majority, and gave the later life the higher term by the date. With the terms the other
way round, Raft prefers the witness. The others refuse it as their leader, and it never has the majority that would make them yield.

**Fix.** Either life may win (`parting.rs`). A controller that has committed what its leader lacks takes that leader's whole log in one
transaction, keeps its id, and starts again. A leader that hears of a committed entry which it lacks reads the store's transcripts before it
answers users. A log with a later term than a confirmed leader's is emptied, since Raft may never call it again. A new term has 24 random
bits, where it had 10. The date still favours the later life, and decides nothing else.

| Option | Why not |
|---|---|
| Refusing to vote for the other life | One controller of each life could then never make a majority. |
| Emptying the log, and letting Raft fill it | If the leader is lost meanwhile, two empty logs are left. |

**Test.** The scenes `set back` and `one of each`. `retired witness` passed before too, and guards the emptying.

**Cost.** If the earlier life wins, running jobs go on from their checkpoints. Users wait for up to 4 s while a leader reads the store.
