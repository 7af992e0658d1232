# Inputs of any size

## The problem

A year of hourly rain on 181 x 181 cells is 1.15 GB of singles. The client loaded it in 6 GB, and then refused it for passing 2 GiB as doubles. Below that limit, each submission read two copies of every input
twice to see that they were whole: 12.9 GB for 3.2 GB of unchanged forcing. An upload that was broken off began again.

That year now runs, and its client holds 0.4 GB. The options below were weighed on paper, and only the chosen ones were built.

## What an upload is

| Option | Why or why not |
|---|---|
| Each part is an upload of its own, and a job lists them | 200 GB is 12,000 pins in every controller's memory and 480 KB of each job's specification, whose limit is 160 KB. It would spare the unchanged parts of a changed file. |
| A manifest, as a new kind of blob | Repair, quotas, expiry and backups would each have to learn it. |
| **One blob, sent in parts that prove themselves** | BLAKE3 is a tree, so a part and at most 16 hashes are checked against the blob's own name. Any node takes any part, and the ledger hears only of the whole. |

The price is that a file with one more record is a new input, and is sent whole.

**Wrong guess.** It seemed enough to ask the store which chunks it lacks. But then a user who knew only the hash of another's input would have nothing to send, and could use it. So each part leaves a label that names its sender.

Whether a large upload is whole is now judged by the shelves' listings. A chunk that has rotted in every copy is found when the job reads it, and a client that waits then sends that part again. A submitted job fails as lost,
where reading at submission would have found it sooner.

## The order of the bytes

In row-major order a chunk of 2 MiB holds 16 whole records of that rain, so every machine needs every chunk. Asking holders for parts of chunks would spare the network, but each machine's request would still read and hash every chunk.
So a slab of 64 MiB is stored band by band. A quarter of the rows is then under a third of the chunks. A slab has 32 chunks, so the gain ends at about 32 machines, and a larger slab would cost the client memory.

A result's `input_checksums` are still those of the doubles in row-major order. That takes a second hash, of twice the bytes, but no result depends on how its input was sent.

## Remembering a file's hash

The time of modification is not enough, since `cp -p` and `rsync` set it. The time of the inode's change cannot be set, but two writes in one tick share it. So a file that changed in the last 2 s is always read.

## Not done

A machine copies its part before the first step, and not while the sweep runs. So the first step waits for it, and so does a recovery on a new machine.

## The target, on paper

With 200 GB on 32 machines and links of 1 GB/s, the store takes 600 GB, and each machine copies about 13 GB in some 15 s. The client reads the file twice, which is the longest part, and only the first job pays for it.
Its hashes take 0.8 MB. Each submission lists 95,000 chunks' three copies twice, which is about 30 MB of messages.

By the rates below, the client would hash for 8 minutes and send for 7.

## Times

One run of `bench/data.py` at each size, on one node, with every process held to 2 GiB and a load average of 25 to 85. The file was on a disk that took 48 s to write 20 GB, or 420 MB/s.
That disk had no room for the node, whose own was in memory. So the transfers could keep up with it, but these figures leave out the store's syncs. An earlier run, which was stopped by its time limit, sent 340 MB/s and copied 300 MB/s beside a disk of 275 MB/s.

| | Hashing | Sending | Copying | Running | The next job | Client | Node | Worker |
|---|---|---|---|---|---|---|---|---|
| 2 GB | 8.5 s | 3.3 s | 4.3 s | 3.4 s | 5.5 s | 221 MiB | 138 MiB | 318 MiB |
| 20 GB | 46.8 s | 40.9 s | 22.7 s | 40.2 s | 31.5 s | 222 MiB | 184 MiB | 624 MiB |

The worker's memory is not level there. Those runs had no budget, so the longer one was given more snapshots. That was checked with as many steps over four records that come round. Without a budget, the plans had 30 and 98 snapshots, and the workers took 305 and 848 MiB, each within its plan. With the 20 MiB a rank that the benchmark now sets, they took 247 and 252 MiB.

With `--gigabytes 5 --nodes 3 --kill`, a node, the leader and the client were each killed while sending, and again while copying. The job took 49 s, and its gradient was exact.
