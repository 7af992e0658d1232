# The slow gradients: what a loss and its checkpoints cost

## The problem

On 32 machines a loss added 12 s in the median and 20 at worst, against aims of 6 and 10. Checkpoints added
7.7%, against 3%. Real machines' times [came later](unequal-machines.md#losses-and-checkpoints). The sizes are measured, and the
seconds for the main job are arithmetic: 6,000 turns, about 85 snapshots, 15 s forward and 40 s in reverse.

| Where a loss's seconds go | Before | Now, expected |
|---|---|---|
| Noticing a silent machine | 3.1 to 4.1 | 1.4 to 2.5 |
| Starting the next epoch | 1 to 2 | the same |
| Work since the last checkpoint | half of 7 s | half of about 4.5 s |
| In reverse, the way from the nearest forward checkpoint | about as much again | the same rule |
| Once in a job: each step that is left is repeated twice, where most were to be once | 0 to 6.5 | the same |

So the two aims pull against each other, and only cheaper checkpoints serve both.

## Why the survivors do not keep their snapshots

This was the plan, and it was not built. All ranks go in lock step, so a job is as late as its latest machine.

- The spare has no snapshots, and must repeat the same steps as everybody does now, on as many cores.
  Survivors that kept theirs would only wait for it. They would gain the share of time that is spent waiting
  for messages, which the rest of the speed work is removing.
- Dealing the lost 16 ranks to 16 machines would at most halve that, since a rank uses one core and had half of one.
- The spare would need its neighbours' logs of what they sent, cotangents included: more disk traffic in every run.
- Copying the snapshots to a neighbour beforehand is 85 checkpoints' worth of bytes, or 5 s of the link.

Survivors do keep their payloads, inputs and prepared job, as before. Denser forward checkpoints do not
remove the last row either: a gap of `G` turns repeats `2 - 85 / G` of each, and 30 of them leave 1.6.

## Fewer bytes

MB in one copy of a checkpoint, for 16 ranks with the main job's tiles, which is one machine's share.

| | Before | Now |
|---|---|---|
| Forward | 16.5 | 8.9 |
| Reverse | 35.0 | 10.8 |
| The fixed values, once for each sweep and epoch | 15.1 | 2.1 |

A reverse checkpoint held the state as well as the adjoint state. A resume must recompute the state
before that one anyway, so leaving it out costs one step. The arrays are then packed by the payloads' predictor.
What was left of the bytes, by a model of the packer on checkpoints of a longer run:

| An element is predicted by | Forward | Reverse, with the state |
|---|---|---|
| Zero | 81% | 70% |
| The layers above (chosen) | 56% | 47% |
| Those, and the cells to its left | 52% | 45% |

The last would need a second predictor, which unpacks one element after another. Leaving halos out would
need the engine to know of grids.

## How often

The worker timed a checkpoint until it had handed over its last piece, while its node has eight under way.
With 16 small pieces that is less than half of the time. So across machines the lead now takes the time to the last
copy, on the median machine, and the shorter of the last two. In the runs of [early repeats](early-repeats.md) a
checkpoint cost about its own duration, hence a rest of 33 times that.

Trickling the pieces out between halos was not built. Without slack, a stall on any machine is a stall on
all, so 32 machines that send at different moments would cost more than 32 that send together.

## Silence

Waiting is worth as much as a needless recovery costs. That is a few seconds with a spare, but without one
the job is planned again and goes on with fewer machines. So only a spare shortens the wait, and only for a node that
also answers none of the leader's calls. A false alarm shows itself when the node comes back, and ends
the haste for ten minutes. Heartbeats are no more frequent than before; twice as many would gain 0.25 s.

The loss of the controllers' leader still costs an election first, and will miss the aim for the worst case.

## A trial on one machine

`bench/losses.py` on 128 x 64 x 8 with 8 ranks, 900 steps and 12 MiB, on four nodes and a spare behind a relay that
delays and caps each link. One run each, with three losses, at a load average near 175. The unbroken runs took
8.8 s before and 13.1 s now, which load may or may not explain, so only the first row means much.

| | Before | Now |
|---|---|---|
| From the loss to the next epoch, s | 4.0, 3.5, 3.4 | 1.7, 1.7, 2.0 |
| From there to the first step, s | 0.8, 1.2, 1.2 | 0.8, 3.1, 1.5 |
| Steps lost | 106, 248, 0 | 18, 174, 22 |
| Added, s | 6.1, 6.5, 4.6 | 1.3, 6.3, 3.8 |
| Steps repeated, against 1,496 unbroken | 2,152 | 2,924 |

The repeats went the wrong way. They depend on where the checkpoints fell, and on how many the forward sweep had.

## Kills for lack of memory

A killed worker cannot say why it died, so its node compares the system's count of such kills with that
of 5 to 10 s before. Another process's kill in that time is mistaken for the worker's, which shuns the machine for
a minute. The simulation and a unit test cover this, but no test has had the real system kill a worker.
