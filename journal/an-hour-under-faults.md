# An hour under faults, and the recorded history of 0.5.0

A checker who wrote none of the system ran these on one shared machine, whose load was mostly 50 to 150 and twice near 500. Each node was a process with its own network namespace and its own ext4 disk.

## One gradient for an hour

At eca7a79a, the coastal model on 384 x 288 x 8 cells took 48,000 steps, as five blocks of two threads beside a spare. All workers were stopped for a part of each tenth of a second, so that the job would last.
It took 58 minutes, 39 of them in reverse, with a fault every 112 s. Those were kills, power cuts, pauses, cut links, SIGTERM, old and empty disks, a hung disk, damaged snapshots, a kill for memory, and slow machines and links.
Seven of the 30 hit the leader, and five took two nodes at once.

**It had the bits of an unbroken run** on one machine with no disk. It recovered 36 times, its cuts were seen to move 192 times, and it repeated each step 2.96 times.

| The most on any node, sampled from outside | First third of the reverse pass | Last third |
|---|---|---|
| The node's memory, MiB | 164 | 154 |
| Its workers' memory, MiB | 482 | 472 |
| Open files | 213 | 214 |
| Disk, MiB | 1,618 | 1,114 |

Each disk held under 110 MiB afterwards. The one node that was never restarted held about 105 MiB for 25 minutes, and then between 138 and 164.

Two earlier starts were given up within five minutes, since no cut moved. With a larger grid, one budget gave a single block that held all five machines, and another gave fixed cuts. The status told of neither.

## The history

Storms of overlapping faults under many users seldom judge a time limit, since the jobs end first. So scenes now hold one job back while faults come one at a time. [The promises](promises-of-0.3.0.md) R3 to R5, R7, R8, R20 and R25
thereby have evidence, R20 on 22 nodes. So have sliding cuts, an heir's pace, slow links, lapsed members, returning votes, rolling upgrades and ensembles. One upgrade went between two real builds.

The checker found each of three planted violations: a flipped bit of an input, a pause that the cluster never saw, and a loss with the partners' copies turned off. It also fails on each of 89 doctored records.

| Run | Faults | Requests | Answers | Violations |
|---|---|---|---|---|
| A storm at ff0a12d5 | 20 | 11,981 | 1,653 | None |
| Seven scenes and a short storm at fbf1ed38, at a load of up to 532 | 44 | 7,132 | 584 | Four, of times and placement |
| Those four scenes again, at up to 149 | 26 | 3,228 | 118 | The slow link |

No run gave a wrong bit or lost a result.

- **A slow link is left late.** At 2 Mbit/s it made a job over ten times as slow. The job left it after 18, 42 and 48 s, and twice had not after 25 s, where the manual says 10. The cause was not found.
- **Forms failed during an upgrade,** since an upgraded node wrote their programs in its own format. That was mended, and the scene then passed.
- **The other three violations** came only at the highest load. A slow machine was not left in 18 s, a job recovered while the checker itself stood still for 20 s, and a kill for memory was taken for a plain one. The harness had raised the count of such kills up to 0.4 s before it killed.

One older rule was relaxed. A job [no longer waits](absent-holders.md) for a checkpoint's holders, so the rule now lets it start from an older one while two or more nodes are away. The hour did so twice, by under 200 steps,
and the storm twice behind a partition, once by most of a job. Another rule no longer counts a question that found no node and was asked again.

A separate reading found the second change sound, and **the first looser than the new promise.** It counts nodes that were away at any time in its window, and not together. It also does not check that a later checkpoint is taken up when its holders
return. So the history is weak evidence for that promise. A separate test on real processes saw such a checkpoint taken up 11 times of 11.

These runs have no evidence for zones, results over 512 MiB, the loss of most controllers while others run, or a leader that steps aside. The hour and the lapse of members ran only at eca7a79a, and streamed inputs only in the longer storm.

## Races among sweeps

A reading of how jobs wait for each other found no other race like [that of the flat results](bugs/flat-results-raced-their-buffers.md). With that mending undone, two of six copies of `sweeps.rs` failed. With it, six copies passed, and so did
120 more seeds, eight times each. Eight copies passed at fbf1ed38. Five whole models, at least three of them on blocks, had one thread's checksum in all 96 runs with 3 to 16 threads crowded onto three cores.
