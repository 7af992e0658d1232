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

**Another.** It counted the room of all disks together, so a result that fitted no one machine was accepted. It now asks the first machine too.
And the ranks' rows stayed until the result was stored, so that a lone machine needed room three times. The workers of a large result now end once it is merged.

## What it costs

- Every byte passes through the first machine, and through a disk four times before it is in the user's file: the rank's log, the lead's copy, the store and the client's temporary file.
- Each checkpoint still copies all the rows that have been recorded so far.
- A gradient that is not added to by records is one window, and the client holds its parameters whole.

## The target, on paper

100 GB of output needs that much disk on the first machine and twice as much at the client. 300 million controls that vary in time are merged by records, but the client holds their 2.4 GB at least twice.

By the rates below, saving it would take 7 minutes, and fetching it into a file as long. The controls would add 21 s to each gradient, by [the cost of 30 million](many-parameters.md).
With 200 GB of forcing, the store holds 900 GB, and 7 GB more for each gradient that is kept. A gradient that is not added to by records is given 22 GB of memory on the first machine.
The search is what does not fit: it [asks for 200 GB](detached-calibrations.md#what-is-not-done) on one machine.

## Times

One run of `bench/data.py` at each size, on one node, with every process held to 2 GiB and a load average of 13 to 37. The node's disk and the temporary file were in memory.
The user's file was on a disk that writes 420 MB/s. At 20 GB, saving and fetching each ran at 235 MB/s.

| | Running | Saving | Fetching and writing | Disk | Client | Node | Worker |
|---|---|---|---|---|---|---|---|
| 2 GB, with workers kept to the end | 1.2 s | 14.8 s | 8.6 s | 7.7 GB | 163 MiB | 410 MiB | 150 MiB |
| 20 GB, on a disk of 44.5 GB | 14.3 s | 85.9 s | 84.8 s | 43.1 GB | 159 MiB | 426 MiB | 160 MiB |

With `--gigabytes 5 --nodes 3 --kill`, a node, the leader and the client were each killed while saving, and again while fetching and writing. The job took 83 s, and every row was exact.
