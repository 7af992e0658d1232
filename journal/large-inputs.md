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

## Times

One run of `bench/data.py` at 2.5 GB, on a disk in memory, while 32 cores had a load of 190: 32.3 s for the first gradient, and 8.3 s for the next with the same forcing. That says nothing of a disk's or a link's limit.

One run at 20 GB, on a quiet machine whose disk took 72.8 s to write the file, was stopped by its time limit about 195 s into the job. It gave no answer and no figures for memory. By its progress lines,
hashing took about 75 s, sending ran at 340 MB/s, and the machine's copying at 300 MB/s. So the transfers kept up with that disk, but the three passes come one after another.
