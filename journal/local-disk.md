# Local disk: kept payloads and a second level of snapshots

## The problem

A gradient across machines had three or more sweeps that waited for the network, since a repeated step
communicated like the first pass. A lost machine made that worse: every machine rebuilt its snapshots
over the network. And a million steps cannot be reversed with 120 snapshots and two repeats a step.

Every time below comes from one host that other work held at a load average of 30 to 130, on loopback
with no added delay (the kernel had no `netem`). The counts can be trusted. The times cannot.

## Kept payloads

- **A message is kept with the step that sent it**, and comes back when that step is repeated, as it
  would from the network. Keeping it with the step that received it would need a rule for each late
  message that crosses between kept and unkept steps.
- **An offline step is no turn.** It counts as the start of the next turn, so the census never hears of
  it. Settling such turns within each worker was the other way, but it waits for the last real turn at
  every switch. Messages carry a second counter, so that snapshots still know which ones crossed them.
- **Reading ahead is the flow control.** A step is read once the slowest rank is near enough, so ranks
  need no window of their own while they are offline.
- **The workers agree by one exact sum** after the first pass, which carries 96 bits for each.
- **A slow disk loses a block, and holds up no rank**, so that the first pass never waits for it.

The coastal model on four nodes of two threads, with and without (`--disk 0`). Traffic is all that
crossed the loopback interface, with durable checkpoints unless stated. The checksums were equal.

| Case | Payloads | Repeats | Offline | MB | First pass, s | Reverse, s |
|---|---|---|---|---|---|---|
| 256 x 256 x 16, 32 ranks, 3,000 steps, 80 MiB; one after the other | kept | 3,226 | 3,226 | 5,495 | 33 | 72 |
| | not | 3,075 | 0 | 7,738 | 32 | 176 |
| The same with 70 MiB, and two steps in a turn | kept | 3,746 | 3,746 | 4,735 | 27 | 72 |
| | not | 3,452 | 0 | 5,983 | 19 | 49 |
| 128 x 128 x 8, 16 ranks, 16,000 steps, 40 MiB, no checkpoints; side by side | kept | 24,520 | 24,520 | 4,133 | 38 | 78 |
| | not | 24,170 | 0 | 7,235 | 32 | 90 |

The last pair's traffic is that of two sweeps against three and a half. The second pair's times went the
wrong way, and load alone may or may not explain it. The first pass was slower in all three: on a host
with no core to spare, the writing takes the ranks' time. The memory for reading ahead costs 1 to 9%
more repeats.

## After a loss

The design was to keep payloads at both ends, so that neighbours could give a spare its log. On 32
machines that is 12 GB on each disk, and 6 GB to the spare, which takes half a minute. Instead each
worker says which blocks it holds, and is sent only the others. The machines that remain repeat steps
from their own files and feed the spare as they go, and that traffic goes one way, so nobody waits for a
round trip. It needs only that the node keeps the file, and that a spare takes the very seat that was lost.

Two other ways were reasoned about, and not built:

- **Survivors keep their snapshots.** The spare has none, and can rebuild them only from messages that
  its neighbours must repeat the same steps to make. So nothing is saved.
- **Denser checkpoints in the first pass.** A stretch of `G` steps with `s` snapshots repeats about
  `2 - s / G` of each, so only a gap near `s` helps. For the main job that is some 60 checkpoints in every
  run, to save at most 0.7 repeats a step in the runs that have a loss.

`bench/losses.py`, on 128 x 128 x 8 with 16 ranks, 16,000 steps and 40 MiB, with four nodes and a spare
of one thread each. The two ran side by side, with one loss in the first pass and two in reverse. A stall
includes the 4 s that it takes to give up on a silent node.

| Payloads | Stalls, s | Repeats unbroken | Repeats with losses |
|---|---|---|---|
| kept | 5.8, 4.7, 6.1 | 24,520 | 26,732 |
| not | 5.3, 9.6, 6.2 | 24,170 | 37,054 |

The load fell during the runs, so both were quicker with losses than without, and what a loss adds is
not known from them. Repeats after a loss depend on where the checkpoints happened to fall, and not on
the payloads. A long job keeps 30 forward checkpoints, so its rebuilding still grows with its length.

## The disk level

States go to disk at even intervals over the start of a loop, and the rest has its snapshots in memory.
The best interval is found by bisection, and a test compares it with every other. A full two-level
optimum would save the one snapshot that holds the loop's first state; it was not built.

Ranks write and read their own slots, and the cost model charges for that as if every core waited. The
main job then plans none. A thread that wrote behind would let the disk pay sooner, but needs memory for
the states on their way.

32 x 32 x 4 on one rank, for 200,000 steps, in 5 MiB. The two ran side by side, with equal checksums.

| Disk | On disk | Repeats | First pass, s | Reverse, s | Least budget for two repeats a step |
|---|---|---|---|---|---|
| 0 | 0 | 881,246 | 8.3 | 58.9 | 15.12 MiB |
| 1 GiB | 8,000 | 213,352 | 10.2 | 37.4 | 4.32 MiB |

A new epoch has lost these states. Writing all of them again at its start could outlast every allocation
of a batch system, so the reversal writes those of one stretch between two checkpoints at a time.

## A wrong first guess

A node at first stopped using its disk for a job after any worker's death. One killed worker would then
have cost a job its disk level for good. It now does so only when a worker reports a fault of its machine.

## The thresholds, as of 0.3.0

For snapshots:

- The planner takes the number that costs least and meets `--max-recompute`, which is often none. It
  prices a disk at 400 MB/s each way, with the machine's cores idle meanwhile, since ranks write and
  read their own states. `plan` shows the number and their size.
- It plans for the free space of the job's first machine. `plan` uses that of the temporary folder.
- States on disk are at least two steps more than the first pass's window apart, so the disk cannot
  bring the repeats far below one for each step.
- If a rank cannot write a state, all the ranks do without it and its neighbours, and repeat more.

For kept payloads:

- Steps are kept in 96 blocks, from the start of the run, for as long as there is room. A worker
  that lacks a block is sent its messages as usual, but those that hold it still do not wait for
  theirs.
- Payloads are compressed without loss, in runs of 32 steps. After the first six of a run, they are
  kept as the network brought them.
- Steps are repeated early, while cotangents cross the network, in the room of the states that have
  been reversed. That needs no more snapshots and no more repeats.
- One thread of each worker writes, and later reads ahead. If the disk falls behind in the first
  pass, a block is lost and no rank waits.
- It takes some memory from the snapshots. The planner keeps no payloads if the job would then be
  refused, or would repeat over half as many steps again. `plan --cluster` shows the choice.

Between the two:

- Under `--disk`, snapshots come first and payloads get the rest.
- By default, payloads stop once half of the space that was free at the start is gone, whoever took
  it. With `--disk` they stop at the cap. They always stop at the last 512 MiB.
- Snapshots go on to the last 320 MiB, so that other jobs' payloads do not crowd them out.
- With under 256 MiB free, a worker gives up all that it has kept, so that the store can go on.
- The files have no names and are never synced. They go when the job or the node ends.
