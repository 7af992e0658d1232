# Caches give way to what must be durable

## The problem

Blocks wrote their log and their snapshots as fast as they computed, and Linux let gigabytes of them wait for the disk. Every sync of the Raft log or the store queued behind those. On 32 machines with disks of 60 MiB/s, nothing was committed for 85 s, and 6 of 20 small jobs were refused for want of a leader.

## The question for real machines

With every disk at 60 MiB/s, do small jobs beside the main one end within 15 s, do checkpoints go on, and how much longer does the main job take? And what does the bound cost on quick disks? One machine cannot say, since the main job writes so much only when 32 blocks trade halos.
