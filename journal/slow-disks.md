# Caches give way to what must be durable

## The problem

Blocks wrote their log and their snapshots as fast as they computed, and Linux let gigabytes of them wait for the disk. Every sync of the Raft log or the store queued behind those. On 32 machines with disks of 60 MiB/s, nothing was committed for 85 s, and 6 of 20 small jobs were refused for want of a leader.

## The question for real machines

With every disk at 60 MiB/s, do small jobs beside the main one end within 15 s, do checkpoints go on, and how much longer does the main job take? And what does the bound cost on quick disks? One machine cannot say, since the main job writes so much only when 32 blocks trade halos.

## The design

Each scratch file of a worker or a node counts the bytes that it has not synced. A thread syncs it once half of its bound waits, and a writer that passes the bound waits for that. The bound is what the last sync's rate would take in half a second, between 8 and 128 MiB, and at most doubles with each sync. A file that never holds 8 MiB is never synced.

Snapshots wait for the disk, since a job without them passes its limit on repeats. The log, kept payloads and partners' copies stop for good once their writer has waited for 2 s and a tenth of its time.

| Option | Outcome |
|---|---|
| `sync_file_range` on a fixed window of 4 MiB | It cut the worst sync from 14 s to 0.6 in a trial outside the product. It needs a list of extents and an unsafe call, and was not built. |
| Keep the bytes in the system's cache, and write none | Linux writes a file out within 30 s whatever it is told. |
| **`fdatasync` from a thread, with a measured bound** | Chosen. It is one call, and files that share a disk each measure their own part of it. |
| Let snapshots give up too | Not built. Their writer waits nearly all the time on a disk that is just saturated, though the job then loses little. |

## On real machines

These are single runs of the main job on 30 of 32 virtual machines with 8 cores, in this order. Their traffic went through tunnels. All had one checksum, within 2.9e-12 of the known answer, and no recovery.

| Disks | The wait, s | First pass + reverse, s | Repeats from the log | Small jobs beside it |
|---|---|---|---|---|
| No cap, with nothing compiled yet | 130 | 41 + 85 | 99% | 12, the worst in 5.5 s |
| 60 MiB/s | 157 | 63 + 92 | 7% | 20, the worst in 2.9 s |
| No cap | 114 | 36 + 78 | 99% | None |

At 60 MiB/s no small job was refused, and 60 checkpoints were committed, at most 10 s apart. The main job took 1.21 and 1.37 times as long as with no cap, where the aim was 1.25. Most of that is the first pass, which now goes at the pace at which the disks take its snapshots.

A run of 0.5.0 on the same machines was meant to follow, but its nodes did not start, and the cause was not looked into. So what the bound costs on quick disks is not known.

## What is next

The planner still takes every disk to do 400 MB/s. With the measured rate, it could store fewer states on a slow one, or pack them. An upload over HTTP is spooled with no bound.
