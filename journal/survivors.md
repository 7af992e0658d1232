# What survives a loss

## The problem

On the main job, a destroyed machine should add 5 s in the median and 8 at worst, and one that gives notice or joins under 1 s. The job normally has no spare. Earlier pages have [the epochs](recovery.md),
[the anchors](anchors.md) and [the first timings](what-a-loss-costs.md).

## How it was measured

Six nodes of one thread ran 288 x 192 x 7 cells, behind relays that add 8 ms each way and 4 ms of jitter (`bench/machines/losses.py --network far`). A thread then has as many cells as in the main job.
A step took 3.5 ms forward and 5.2 in reverse, where 32 real machines took 3.3 and 6.0. The host was shared, with load averages of 20 to 80 on 32 cores, so variants ran side by side or in turn on
eight cores at a high priority. Each figure is one run, and every run that ended had its unbroken checksum.

## Where the time went

At cd49150f, a job of 4,000 steps took 40 s unbroken, with checkpoints at least 2 s apart. It had no spare.

| A silent loss | Detecting | Starting | Redoing, with the first sweep | Afterwards | Added, s |
|---|---|---|---|---|---|
| 300 steps into the reverse pass | 4.5 | 1.0 | 6.1 | 24.8 | 36.3 |
| 2,900 steps into it | 3.7 | 1.5 | 12.7 | 5.4 | 23.3 |

The load rose during the first run, and that row has about 8 s of it. **Most of the cost came afterwards, and not from the lost log.** A resumed epoch logs its halos again as it sweeps from an anchor,
so its second repeats need no network. But the adjoint stood still during each of those sweeps, and so every reversed step paid for one more step at the first pass's pace. That is the 6.0 + 3.3 ms
that [real machines](where-the-time-goes.md) showed after a move. On those, checkpoints were 1.4 to 3 s apart in the first pass, and 10 to 12 s in reverse.

## The options

Only the last was built. The others are estimates for the main job, as a part of a machine's work in the rest of the reverse pass. A lost machine's own share is 3%.

| Design | More work, on the busiest machine | Why not |
|---|---|---|
| Survivors keep their boxes and logs, and the lost box is cut into 8 or 31 pieces | 30% or 12%, and 25% more unless they also log what they send | A piece with its margins computes 1.9 to 2.6 times its cells, and repeats over the network. Its sweeps from anchors need the neighbours' sweeps, or their logs of what they sent. |
| The lost box's neighbours in the tree of cuts take it | 14% with seven of them, and their sweeps besides | To even that out, every cut must move, and no log fits. |
| The lost area is remade from the survivors' snapshots, within its cone | 38% on the 4 to 8 machines that do it | It is 13% of a whole sweep, but the busiest machine sets the pace. |
| Every snapshot is copied to another machine, and the job is divided afresh | 11% | Every job sends a quarter more: 207 states of 5 MB from each machine. |
| **The job is divided afresh, and each sweep runs beside the reversal before it** | 41%, of which most fills idle time | |

The last needs nothing of the survivors, and so serves any number of losses, a notice, a new machine and a power cut. Every other design needs it too, for the lost area or as its fallback.
Its weakness is that it lives on idle time. Real machines had 57% in reverse, and the prototype's busiest had 25%.

## What was built, and what each gains

| Change | By itself |
|---|---|
| **Early sweeps** (`schedule/src/early.rs`). The cursor's own actions for the next anchor run sooner, in pieces between reversed steps. Repeats that are new store their samples, so reversed steps wait for no round. | A resumed reversed step took 7.1 ms, where it took 9.3 beside it. The two losses above added 29.3 and 18.7 s. |
| **A halo that was just logged is awaited,** and not fetched again. A round was sure only after 112 batches or more, so three stretches in seven crossed the network twice. The packer's past also outlasts repeats from the log. | With early sweeps, 6.5 ms against 8.6 for neither. It was not timed alone. |
| **Early sweeps have buffers of their own,** so that no repeat waits for their crossings, and an anchor is loaded while the queue goes on. | With all of the above, and the same six machines after a worker was killed, 5.7 ms against 5.8 before the kill. The build before took 6.6 and 7.0, in runs whose first pass was also a third slower, so its own gain is not known. |
| **A silent machine is given up sooner with no spare.** It gets the time that it would get beside a spare, and its part of 10 s, which is how long a false alarm leaves a job without it. | By the time-outs, 1.9 s on 32 machines and 2.4 on 12, in place of 4. The simulation holds it under 2.6 s, and pauses of 1.5 s cost nothing. Jobs on up to four machines wait as before. |
| **Checkpoints that stop no block,** below | Side by side with a job that took none, the first pass was 8 and 6% slower, where it had been 17 and 11%. Those had one every 2 s, at a load of 80. |

An early sweep takes its room from the schedule. That is one snapshot if there is a disk level, and else as many as the longest gap between anchors needs, up to a quarter. A gap that needs more is swept
early only in part.

## What a loss costs now

**The aims are missed, and no real machine has been lost under this code.** The job had 2,400 steps, its own pace of checkpoints and no spare, and took 29.0 s unbroken. One node was frozen 600 steps into
its reverse pass.

| Detecting | Starting, with the first sweep | Redoing | Afterwards | Added, s |
|---|---|---|---|---|
| 3.4 | 2.2 | 2.3 | 1.3 | 9.2 |

That is counted from the step of the loss. With the sweep that ended just in time, described below, it was 9.9 s. One machine of six gets 1.4 s longer than one of 32, and is a sixth of the work. Real checkpoints take longer, so the main job will redo more.

Twelve nodes and a spare lost one every 8 s, behind the same relays, at e2d51d4a. They kept 0.58 of their pace in the first pass and 0.44 in reverse, where the aim is 0.7. The run was ended after a minute. Each loss took about 1.7 s to
detect, 1.7 to start and 0.9 to redo. A loss every 4 s was not tried.

A notice spares the detecting and most of the redoing, and so should add about 3 s. It was not timed. A single machine that joins does not move so short a job.

## Checkpoints and progress

**The suspicion of [lanes](lanes.md#what-failed) was right.** A checkpoint is taken at the head of the queue, and so is complete only once all that is queued has run. That loses no work by itself, but the
lead added its rest to that wait, which is about 2 s in the main job's reverse pass. With steps of a second it is minutes, and a node that stops has 25 s.

- The queue now has no more batches than have ended in the last 3 s (`blocks/src/pace.rs`). Slow steps have no waits to hide, so they lose nothing. With that, progress counts work that has ended, and
  the scene "blocks in a squall" passes, which had forced us to undo that count.
- The rest between checkpoints is counted from the last one's start.
- A checkpoint of the first pass emptied every queue, to run the checks before it. Those now run on the checkpoint's copy of the ledger once their sums have come, and again in their turn. A copy that
  fails is dropped, so all blocks still fail in one step. Blocks also propose the boundary that they will reach in 0.3 s, so that none is held while they agree.
- The simulated job that could afford few anchors now has enough, and its two expected failures pass.

## What failed

- **One early sweep at a time.** After a short gap between anchors, the next sweep had a few reversed steps to hide behind, and the reversal waited for 1,241 repeats. Sweeps now follow one another as far as they have room.
- **Leaving the disk level to the count of repeats.** Memory alone repeats fewer steps for any gap of up to 10,000, so the cursor chose it, and the early sweep had no room.
- **Seven snapshots for early sweeps.** The main job's stretches came to leave only one, so each would have fallen in two, at the price of one crossing in eight. A sweep's last state now waits on disk.
- **A sweep that ends just in time.** The queue ran dry at each anchor, where the caller waited for that last state. The sweep that is due next now gains a batch with each piece.
- **Checkpoints that fell in step with that wait.** Four in six became anchors of a stretch that was about to be reversed, and 10 s passed with none to resume from. Blocks that wait where a stretch
  begins now save the next reversed step.
- **A boundary that had been passed.** A block that had stood still for 0.3 s proposed it, and saved the next. The blocks' digests then differed, which cost an epoch and no bit.

## What is next

1. **Early sweeps do not hide on real machines.** One of 31 was destroyed in reverse, once, with a spare at hand. It was missed after 1.7 s, the new epoch's first steps ended about 9 s after the loss, and a
   reversed step then took 6.8 ms in place of 4.6. So survivors now [keep their work](snapshots-with-a-partner.md). A loss in the first pass, one with no spare, and a notice have not been timed there.
2. **Redoing** is half the time between two checkpoints in reverse, which real machines should now have about 5 s apart. They cost what the pacing guesses, a third of the time that they take to store.
   Sending them evenly, at a rate that queues no halo, might halve that.
3. **Starting.** A block fetches the first piece of each shard in turn, for the fixed part and again for the rest. Its node could fetch them all while the worker starts. The store also repairs the lost
   machine's anchors at full speed just then, over the links of its two neighbours.
4. **The controllers' leader** took 4 to 5.5 s to be missed. [From a loss to the next step](restarts.md) has what became of this, and of the two before it.
5. **Only the lost area** was to be swept, by a block that had its neighbours' logs of what they sent. That [lost to copies of the snapshots](snapshots-with-a-partner.md), with which nothing is swept.
   Early sweeps stay, for a job with no spare and for snapshots that are gone.
6. **A notice in under 1 s** needs no new epoch. A machine's cells could go by a slid cut, but the epoch must then outlive one of its seats.
