# Fresh pages

## The problem

On one of 32 real machines, clearing new pages took 11.5% of the cores' time in the first pass, where kernels took 18%. Nearly all were for the system's cache, which grew by 9 GB of log and snapshots.
Those virtual machines hand free memory back to their hosts, so each new page is a fault there too, and a byte costs 6 ns. Writes to one file also follow one another, so that time is no mere share of eight cores.

## The options

A small program wrote 1.2 GB in pieces of 4 MiB at 400 MB/s, and read it back in reverse. That ran once, on a busy virtual machine of the same kind whose new pages were cheaper. These are ns for a byte.

| | Writing: waited, and the processor's | Reading: the same |
|---|---|---|
| Through the cache, as before | 2.08, 1.94 | 0.18, 0.26 |
| **Through the cache, which is told to give up what lies 128 MiB behind** | **0.65, 0.60** | **1.10, 0.87** |
| `O_DIRECT` | 1.74, 0.19 | 1.42, 0.19 |

`O_DIRECT` takes least of the processor, and real machines' disks took 1.5 to 3.6 GB/s that way. But whoever calls it waits for the disk. It needs threads and aligned buffers of its own, and reading ahead
in memory that the budget would have to count. On a slow disk it would also lose the cache as a buffer.

## The choice

`comm/src/recycled.rs` advises the system, from a thread of its own, to write each chunk soon and to drop it later. The next writes then get those pages, which the host still has. It is only advice, so no byte
depends on it, and a chunk that the disk has not yet taken stays.

It begins only once 32 MiB of writes have taken over 1.5 ns of the processor for each byte. Where pages are cheap, reading from the cache is quicker than anything. The log is also [packed](wire.md#the-log) now, which halves it.

## What is next

The pool's own 2 GB are still first touched at the turn. In a real trace the first 70 reversed and repeated batches took 0.5 s longer than later ones.
