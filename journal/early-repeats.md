# Early repeats

## The problem

On 256 cores the main job took 138 to 146 s, against an aim of 120. In reverse, a hundred steps were
repeated with the network idle, and then a hundred were reversed with the cores half idle.

All times below are from one set of 32 virtual machines of 8 cores, within 23 minutes. Every gradient of
one length had the same checksum.

| 20,000 steps | First pass, s | Reverse, s |
|---|---|---|
| Before (8fbd431), one run | 42.5 | 85.4 |
| With all that follows | 40.3, 38.9, 36.1 | 76.8, 80.7, 79.4 |
| The same with no checkpoints, one run | 38.0 | 72.3 |

## Repeating while cotangents travel

| Option | Outcome |
|---|---|
| A second task for each rank, at low priority | Not built. It needs a second endpoint and a second count of turns, and its memory would depend on timing. |
| **Stop a reversed step after its sends, repeat up to two steps, and go on** | Chosen. All ranks do the same, so nothing new can deadlock or vary. |

The schedule is unchanged: its cursor only runs ahead, into the room that reversed states leave, less what
a repeated step itself needs. A long advance to the next stretch is therefore hardly hidden.

After a loss the spare holds no payloads, so no step is offline any more, and the gain would have gone for
the rest of the job. So one early step in a turn may use the network, unless it starts a sum. Its messages,
and the histories below, cost the main job 8 of its 125 snapshots, and so 3% more repeats.

## What else was tried

2,000 steps with no checkpoints, one run each unless two are given. Like runs differ by about 0.5 s, so only
the second row is clearly different. None of the rest was kept.

| Variant | First pass, s | Reverse, s |
|---|---|---|
| As chosen (the first with a profile and one checkpoint) | 5.0, 5.6 | 7.1, 7.5 |
| **No early repeats** | 5.8 | **9.2** |
| Ranks' threads at idle priority, so that the network always goes first | 5.3 | 6.6 |
| The same, and idle threads spin for 5 ms | 5.3 | 7.4 |
| Spinning for 5 ms, or for 20 us, instead of 200 us | 4.8, 6.3 | 8.0, 6.9 |
| Time slices of 50 ms for ranks, and 100 us for the network's thread | 6.7 | 7.3 |
| Taking another thread's urgent rank before one's own repeat | 6.3 | 7.4 |
| Frames wait 400 us or 200 kB for company | 7.0 | 7.8 |
| Reno instead of BBR | 5.4 | 8.0 |

The build before all this, with checkpoints, reversed in 8.8 and 7.0 s. So short runs are too noisy to
share the gain out among the changes.

**A wrong guess:** that kernels kept the network's threads from the cores. Nearly half of a machine's time
is idle, and priorities changed little.

## The crawl after a gradient

Freeing memory was suspected. But at the end of each short job, a machine wrote 200 MB to disk and discarded
it at once: the size of its kept payloads. A new log began by cutting its empty file to nothing. Ext4 takes that for a file
being replaced, and writes it all out when it is closed, though it has no name. For the main job that was
gigabytes on every machine. An empty file is now left alone, the writes are gone, and plain runs straight
after a gradient took 36.4 and 34.3 s. The old build's crawl was not reproduced on these machines.

Kept payloads are also compressed now. The wire's own bytes would not do, since a repeat starts at any
step, and a snapshot that held the histories would be a fifth larger. So each rank packs them again, in runs
of 32 steps. Two machines held 1.0 and 1.2 GB, where the mean one would have had 5.8 by count. That is too
little for the system to start writing it out.

## Why cotangents are larger

They have as many elements as the halos, but are rough in time, since each observation kicks them. They
are smooth in depth. Bytes an element, on four strips of a 256 x 128 run:

| The guess is corrected by | Cotangents | Halos |
|---|---|---|
| Its miss in the layer above | 4.9 to 6.1 | 1.5 to 2.1 |
| A polynomial through its misses in up to four layers (chosen, with up to six, by trial) | 4.6 to 5.0 | 1.5 to 2.0 |
| Least squares on five layers, with weights for each layer | 4.5 to 4.6 | 1.6 to 2.1 |

The weights would have to be fitted and sent, for 2 to 7% more.

## Shorter borders

Halving gave the busiest machine 856 kB for two steps before compression, and the mean one 627. Annealing
takes 80 ms, and gives no machine more work than the busiest had. It was not timed apart from the rest.

| A border costs its | Longest, kB | Mean, kB |
|---|---|---|
| Fourth power, at four temperatures | 717 to 754 | 578 to 583 |
| Eighth power (chosen), at five | 688 to 714 | 580 to 595 |

## Checkpoints

Resting 25 times a checkpoint's duration, not ten, gave one every 7 s. Six losses then added 14.4, 1.9, 20.5,
3.0, 12.2 and 11.5 s, about as before. The longer rest was at first applied on one machine too, where a fault test's
job then ended before the test could interrupt it after a checkpoint. One machine keeps the shorter rest.

Keeping one of the two copies on the machine that made it would halve the traffic. It was not built: a
reader finds a chunk by its name alone.

## What is left

Threads still wait for over half of the time. A machine has up to eight neighbours, and every step waits
for the slowest. Exchanging once in four steps would halve the crossings, but needs two kernels in the loop's body.
