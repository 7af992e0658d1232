# Results of any size

## The problem

When a rank ended, it read all its rows back from disk. Its worker encoded them, its node kept them, and the merger, the lead and the client each held the whole result. That came to six times its size on one machine.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| Shards that go to the store as they are made, under one manifest | It alone spreads the work over the machines, and keeps old rows out of later checkpoints. But receipts, quotas, the search for lost results, backups and salvage all take a result to be one blob, and shards would have to outlive their epoch. |
| Merge in a file that is mapped, in the old order | That order is rank by rank, so every page would be written once for each rank that shares it. A full disk or a flipped bit there would go unnoticed or kill the merger. |
| **The merger asks for a window of rows at a time** | Rows stay on the workers' disks. The result comes out in its stored order, so its format, and all that keeps it safe, are unchanged. Each cell's terms are still added in rank order. |

**What got in the way.** A blob's chunks are named by its hash, and its first bytes hold the comparison's verdict, which is known last. So the lead writes the arrays to its disk, with checksums in memory, and reads them once to hash and once to store.
The comparison now adds up its norms window by window.

**Wrong guess.** The check for room was first made only in a job's first epoch. A refusal there is tried again with whole machines, so the second epoch ran and filled the disk.

## What it costs

- Every byte passes through the first machine, and through a disk four times before it is in the user's file: the rank's log, the lead's copy, the store and the client's temporary file.
- Each checkpoint still copies all the rows that have been recorded so far.
- A gradient that is not added to by records is one window, and the client holds its parameters whole.

## The target, on paper

100 GB of output needs that much disk on the first machine and twice as much at the client. 300 million controls that vary in time are merged by records, but the client holds their 2.4 GB at least twice.

## Times

One run of `bench/data.py` at 2.5 GB, on a disk in memory, while 32 cores had a load of 190: 34.5 s from the command to its NetCDF file. That says nothing of a disk's or a link's limit, and no quiet run has been made.
