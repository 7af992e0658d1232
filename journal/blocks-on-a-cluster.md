# Blocks on a cluster

## The problem

The [engine](several-blocks.md) lets blocks share a frame, if all are asked for the same work. A job also needs them placed, linked, budgeted and saved, and must
go on with the same bits on any other machines.

## Turns

Plain ranks end each step with a census of all workers, and run at most a window of steps apart. Blocks could have been ranks in that exchange, which gives
agreement on failures for nothing. But a block's queue runs a dozen steps ahead in bursts, and its halos keep it in step already. So each block has an exchange
to itself, and the links carry plain messages. The first way was not built or timed. Three things then had to be done again:

- A failure ends the job from whichever block meets it. If two blocks each find a bad value in their part of an input, either may be named.
- Blocks join their flags for snapshots on disk over a small tree.
- The simulation has one thread, and a block waits deep inside plain calls. There each block gets a thread that runs only while the simulator waits for it.

## Shares and budgets

| Option | Verdict |
|---|---|
| Deal whole ranks, and give each block its ranks' cells and budgets | The old dealer would serve. But 16 ranks a machine move in steps of 6%, and the first block alone holds the results. |
| **Chosen:** any weights, and one pooled budget | A move is a new plan, and so is checked against memory like the first. |

Each figure of the memory account is a greatest sum of sizes, and so is convex in the size of a field. The line between the accounts with no fields and with whole ones thus bounds
any block's, and planning needs no program. If the halos of so many blocks do not fit the budget, there are fewer, so more machines never refuse a job.

I guessed that the values which every block holds would be small. They were about 300 MiB: the main job had 182 snapshots as one block, 123 as 32, and was refused as 512.
Reading inputs by parts made those 144 and 56.

## Speeds

Machines were first rated by their blocks' weights, and every difference in rating moved a cut. In the simulation a healed cluster then took 445 s where it had taken 429. Rating by the cells that a block
really has did not mend that alone, and nor did taking speeds within a tenth as equal. Both together did.

On nine real machines with noisy hosts, four of six jobs moved. Blocks now move only if some machine works for 85% of the time, and after watching for as long as the move would cost. That has not been tried on real machines.

## Checkpoints

A block writes its rows plainly, so a reader finds any cell by its offset, and fetches only the pieces that it needs. Packing would need an index, and was not tried.
The manifest has the blocks' areas, so a machine is told only of the shards that meet its own.

## What a silent loss costs

`bench/losses.py` froze nodes behind relays with a round trip of 1 ms and 400 MB/s. Each node had one thread, one was spare, and stores were in memory. These are single runs on
a shared machine, in seconds. Every gradient had the unbroken run's checksum.

| Job, and load average | Sweep | Detecting | Starting | Redoing | Rebuilding | Added |
|---|---|---|---|---|---|---|
| 256 x 256 x 16 on 4 nodes, 61 s, at 24 | forward | 1.7 | 0.7 | -0.7 | -1.3 | 0.4 |
| | reverse | 1.4 | 0.6 | 2.1 | 4.5 | 8.6 |
| | reverse | 1.8 | 0.6 | 4.9 | -0.1 | 7.1 |
| | reverse | 4.5 | 0.8 | 1.6 | -1.7 | 5.3 |
| 1024 x 1024 x 4 on 8 nodes, 40 s, at 31 | forward | 1.8 | 1.8 | 5.0 | 1.4 | 10.0 |
| | reverse | 1.5 | 1.9 | 13.7 | 3.5 | 20.6 |
| | reverse | 1.8 | 2.0 | 4.4 | 0.7 | 8.8 |
| The same, 49 s, at 75 | forward | 1.6 | 2.3 | 6.4 | -2.9 | 7.4 |
| | reverse | 1.9 | 2.4 | 3.8 | 16.8 | 24.9 |
| | reverse | 1.8 | 4.1 | 24.0 | 3.7 | 33.7 |

The aim of 4 s, and 7 at worst, is missed. Negative figures show the noise. Counts are surer: the first job repeated 12,689 steps where it had 6,951, which is 0.96 of a forward run for four losses. The second repeated 3,193 for 1,543.

I expected starting to be the workers, kernels and inputs. Inputs and kernels were kept already, and a fresh epoch of the large job starts in 0.9 s, so keeping survivors' workers
could gain no more than that, and nothing while a spare must start too. It was not built. Redoing was larger than I thought, since checkpoints came 5 to 18 s apart. Three causes were mended:

- The first checkpoint of an epoch and of a sweep also writes the fixed part, which was 1.7 times the rest. The next was put off by ten times all of that.
- Shards held land. One node stored 30 MB of a checkpoint where another stored 11, and the slowest sets the rest.
- A block fetched one piece at a time. Its node now reads four ahead.

**None of the three has been timed.** The one run that was made for it did not end, at a load average of over 150.

## Keeping snapshots through a loss

None is built. The figures are estimates for the main job on 32 machines: 144 snapshots of 13 MB on each, a first pass of about 8 s, and links of 110 to 245 MB/s.
The schedule repeats 1.15 times a step with 182 snapshots, and 1.61 times with 123.

| Candidate | Sent by a machine in the first pass | Its memory | After a loss |
|---|---|---|---|
| Logs of halos, at the sender | Nothing more | About 1 MB a sweep, or 5 GB on disk, at 600 MB/s | The lost block's first pass is replayed. Spread over all, that is 0.3 s, but its 5 GB of halos and 1.9 GB of snapshots must cross links. |
| A mirror of every snapshot | 1.9 GB, or 8 to 17 s | Doubled, so 72 snapshots | One machine sends 1.9 GB. |
| A mirror of one in eight | 230 MB | An eighth more | Seven eighths of the steps are still repeated, as with today's checkpoints. |
| Parity over eight machines | 1.9 GB | A seventh more | Seven machines send 1.9 GB each. |

Rebuilding costs at most one first pass, or 8 s. Mirrors and parity cost as much in every job, and again after the loss, so on such links **making a snapshot again is no dearer than sending it**.
They pay only in long jobs, which have as many snapshots and much more time. There the simplest design is to make durable checkpoints of the very states that the first pass stores, and to keep all of
those in place of 30. That needs no memory, and any division can read them. Only logs could help the main job, and they need a division that outlasts the epoch.
