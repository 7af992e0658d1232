# A result outlives the ledger

Whose a result is, which jobs are unfinished, and what users may do were known only to the controllers' logs. A lone
controller's damaged log lost all that, and so did an old disk that outvoted the only witness.

## What is kept

The leader keeps a *transcript* in the store: the whole ledger, and then the log's entries, on itself and two neighbours.
It begins a new one after 200 entries. A job is acknowledged, and a result called saved, only once two nodes have it.

| Option | Why not |
|---|---|
| A receipt beside each result | It covers no jobs, limits or shares. Each removal needs a tombstone for ever, and years of released results would each need one written. |
| Raft learners on two more nodes | The embedded and Slurm clusters have no other disk. A lone controller on an old disk uses a term and an index twice, which Raft does not survive. |
| The whole ledger at each change | It takes about 2 MB in a busy laboratory. |

## Telling what was dropped from what was never known

Each leader draws a random era, and the ledger holds the last stamp of every era that it has lived through. That takes about 18
bytes a term. Each claim, job and setting has the era and stamp of its last change. A transcript that ends at a moment which the
ledger does not know is replayed and merged with it (`ledger/merger.rs`). What only one side has is news if the other does not know
its moment, and was removed if it does. So a removal needs no tombstone, however long a node was away.

If the ledger has no news of its own, it becomes the other, and no page is read. A lone controller therefore asks every node for
transcripts before it answers anyone. Where both sides changed one thing, limits are joined, and a guest gets the lesser access.

## The limits

**An old disk, while the only witness is away.** Controllers A and B commit a fact while C is off. Then A is off, and B has a disk
from before. B and C hold just what they would if A had merely stopped before the fact. In that case they must go on, since
fewer than half are down. So they go on here too, and do not know the fact until A returns.

**Running jobs without a majority.** A minority that began an epoch could not tell that a majority was not beginning another.

**A result without a leader** has [an entry of its own](leases.md).

**Full disks.** With no room for a transcript, results are still called saved and can be removed. It catches up when there is room.
