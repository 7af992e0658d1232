# One gradient for 104 minutes under faults

A checker who did not write the code ran this at 12df1ba, on one shared machine.

The coastal model on 256 x 128 x 4 took 2,000 steps as 512 processes, on four of five nodes, each in its own
network namespace. Its budget of 3 MiB planned 55 snapshots on disk. It was confined to six processors, and
for 1,027 s of the reverse pass all workers were paused in short turns, so that it would last. An
unbroken run with few processes took 143 s.

| Fault | Times |
|---|---|
| A worker is killed | 10 |
| A node is paused | 7 |
| A node is killed | 6 |
| The leader is killed | 6 |
| A link is cut | 6 |
| All nodes are restarted | 2 |

It recovered 43 times, spent 73% of the time in reverse, and had the bits of the unbroken run. The largest
worker stayed at 21.7 MiB, and the disks did not grow.

**It failed on the nodes' memory,** which [grew with each recovery](bugs/node-grows-with-each-epoch.md), to
627 MiB. Open files also rose on two nodes, to the count that the other busy nodes had.

## The same run at 1d44688

The script was unchanged. The machine was loaded by other work, and the workers were paused in turns for 2,220 s. It took 104 minutes, 80% of them
in reverse, with 37 faults and 58 recoveries, and had the bits of the unbroken run. The largest node held 94 MiB in the first third of the reverse pass
and 132 MiB in the last, and passed the script's limits on memory, as did the workers and the disks.

**Its verdict was still a failure,** on open files. In the life of one node they rose from 62 to 482, and in another's from 440 to 779. Both had been given
more workers, and a node keeps about three files for each. Less those, the median of the busy nodes was 96, 110 and 114 in the three thirds. The rule does not allow for
a change of placement, and was not changed.

## The same run at 3106f26

A node's files were counted less three for each of its workers, and nothing else was changed. A reviewer who did not make that change found the old rule wrong, and the new
one at least as quick to catch a leak that was added to the samples. **It passed:** 104 minutes, 85% of them in reverse, 37 faults, 52 recoveries, and the bits of the unbroken run.

The nodes' memory was within the limits, but not flat. The largest held 103 MiB in the first third of the reverse pass and 153 in the last, and the medians of the two
that lived for 49 minutes rose by 43 and 41 MiB. The cause is unknown: 390 recoveries of a small job added at most 4 MiB.
