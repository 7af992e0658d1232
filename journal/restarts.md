# From a loss to the next step

## The problem

On 32 real machines a destroyed one was missed after 1.7 s. The new epoch's first steps ended 9 s after the loss, and up to 5 s of steps were then done again. The controllers' leader took 4 to 5.5 s
to be missed. The aims for all of it are 5 s in the median and 8 at worst, and under 1 s for a notice or a join. [What the survivors keep](survivors.md) decides the pace afterwards. This page is about
the standstill and the steps that are redone.

## How it was measured

Each node logs `resumed` with the time at which every phase ended, and the lead logs `checkpoint_taken`. `bench/machines/losses.py` prints the slowest node's phases. The last three phases are seen in
the workers' pulses, and so are up to 0.3 s late. Local nodes had one thread each, behind relays of 0.5 ms and 400 MB/s, on a host with a load of 30 to 60. Each figure is one run, and every run
that ended had its unbroken checksum.

## Where the time went

The first measurement had only the inherited plan. It had four blocks of the main job's size, and a spare.

| Seconds | Missed | Workers told to run | Checkpoint read | First new step | Back where it was, since the loss |
|---|---|---|---|---|---|
| In the first pass | 1.55 | 0.08 | 0.23 | 0.83 | 3.0 |
| In reverse, the lead | 1.54 | 0.16 | 0.48 | 2.69 | 9.1 |

**I had expected a new process, its kernels and its connections to matter, and they do not.** A worker listens after 0.03 to 0.08 s, and asks for its first piece 0.02 to 0.05 s after it is told to run.
The time went to the sweep from an anchor, which the survivors' snapshots now spare, and to redoing.

**Checkpoints in reverse were far apart because of the queue, and not of their bytes.** One of 9 MB a block took 0.1 to 0.2 s to store. But it is taken at the head of the queue, which took 2.5 to 4.4 s
to come through, and the lead then rested for another second. Such a checkpoint already had no forward state.

## What was built

| Change | By itself |
|---|---|
| **The next epoch inherits the plan** (`lead/estates.rs`). The lead and the next two seats keep the compiled job, its kernels and its plan. A newcomer takes the lost seat, whatever its processor. | Planning takes 0.01 to 0.07 s, with the lead lost too. It was not timed before. Its point is that the survivors' files still fit. |
| **A spare.** A long job that would take every machine leaves one if the forecast says that costs under 5%. It is only an idle machine, so it keeps no other job out. | A join moves no job, and so costs nothing. With perfect scaling it takes 21 machines. |
| **A start in two rounds,** where there were four. Workers, inputs, kernels and the checkpoint's first pieces all come at once. No anchor is fetched until one is asked for. | With 12 nodes, workers run after 0.07 to 0.14 s, and have read their checkpoint by 0.11 to 0.23. It was not timed alone, and should gain most where crossings have a tail. |
| **A vigil for a leader that has a seat** (`controller/src/vigil.rs`), below | It was down 2.08 s after it froze. One with no seat took 5.15 s, as before. The simulation has new workers after 2.3 to 2.9 s. |
| **Blocks do not rest after the wait for their queue,** and in reverse a checkpoint is guessed to cost an eighth of its storing in place of a third. | Reverse checkpoints follow each other after 0.1 s, where they rested for 1 s or more. **The eighth is a guess.** |
| **A short queue under frequent faults.** After two recoveries with under 20 s of work for each, blocks queue 0.5 s of work in place of 3, and checkpoints may come twice a second. | They took 0.5 to 1.7 s in place of 1.1 to 1.8, on a small grid. One loss changes nothing, since a deep queue is what hides real machines' waits. |
| **A notice ends the checkpoint that is under way,** if that has every step which had been shown by then. | The epoch ended 0.4 and 0.75 s after the signal. A second checkpoint would have waited for a whole queue again. |
| **A checkpoint's third copy is repaired at 12 MB/s** while any job runs. Second copies, inputs and results go at full speed. | Not timed, since it begins at 20 nodes. A lost machine of the main job has about 0.7 GB of them. |

## The leader

Raft waits for the leader's lease of 2 s, and then for a time-out of 1 to 2 s. The winner then began to count the silence from nothing, and asked the other controllers.

- **Shorter time-outs** would bring elections under load in every cluster, and were not tried.
- **Chosen:** a controller that has had no entry for half a second calls its leader. If that answers none of the calls, they stand in turn as soon as the lease is over, with a trial vote first. The
  winner counts the unanswered calls as silence. So the leader gets 2 s where any other node gets 1.6, and a pause of 1.4 s causes not even an election.

It applies only if the leader has a seat. Otherwise no job stands still, and one checkpoint is late.

## What a loss costs now

Twelve nodes and a spare shared eight cores, with 288 x 192 x 7 cells and 2,400 steps. The survivors kept their snapshots. The victims came back empty, and their start and repair used the same cores.

| | Unbroken, s | With the faults, s | Faults | Stalled: median, worst | Added: median, worst |
|---|---|---|---|---|---|
| A silent loss every 8 s | 22.8 | 29.0 | 3 | 1.6, 2.7 | 2.2, 2.9 |
| Every 4 s | 21.9 | 96.1 | 24 recoveries | 2.5, 17.7 | 2.9, 5.6 |
| A notice every 5 s | 25.1 | 37.1 | 7 | 0.7, 0.8 | 1.5, 3.6 |

The first kept 0.79 of its pace, or 0.72 if each 8 s loses the median. Its stalls are up to 0.6 s too short, since the script then let a lagging report pass for redone steps. The second's worst stall
spans several losses. **A notice misses its aim:** it stalls a job for under 1 s, but more is lost afterwards, most of all in the first pass. I did not find how much of that is the hand-over, on cores that all nodes share.

Later runs of that job, with 24 MiB a rank and a host's load of 55 to 110, had more losses and a lower pace. **A loss every 8 s left 0.65 and 0.64 of the pace, so that aim of 0.7 is missed.**

| | Unbroken, s | With the faults, s | Faults | Stalled: median, worst | Added: median, worst |
|---|---|---|---|---|---|
| Every 8 s | 26.0 | 40.3 | 4 | 2.2, 2.9 | 3.4, 5.1 |
| Every 8 s | 23.4 | 36.6 | 4 | 2.4, 3.0 | 3.4, 4.0 |
| Every 4 s | 24.5 | 68.1 | 16 | 2.2, 4.0 | 2.6, 4.5 |

## On 32 real machines

The main job ran on 31, with a spare, on slow hosts. One was cut off in the first pass, two in reverse, and one got SIGTERM. Each came back 15 s later, and became the spare. The checksum held.
Phases are in seconds from the epoch's start, for the median node and the slowest.

| | Down after | Workers told to run | Checkpoint read | First new step | Added |
|---|---|---|---|---|---|
| First pass | 1.7 | 0.6 | 1.2, 1.6 | 2.0, 2.2 | 6.3 |
| Reverse | 1.6 | 0.2 | 1.5, 1.7 | 2.4, 2.5 | 5.5 |
| Reverse | 1.6 | 0.3 | 0.9, 1.1 | 2.0, 2.1 | 6 |
| A notice, in reverse | | 0.5 | 1.1, 1.3 | 2.0, 2.1 | 3 |

**The worst is within its aim. The median misses by a second, and a notice by two.** The first new step came 3.7 to 4.1 s after a loss, where it had taken 9. Checkpoints were 1.5 s apart in the first pass, and
mostly 2 to 3 s in reverse, with a few of 5. Each was stored in 0.05 to 0.14 s, so the rest is the queue. A shorter job's reverse pass took 19.6 and 19.2 s with them, and 21.7 and 17.9 without.

What is left, in order:

1. **A block resumes in its planned division,** though the checkpoint lies where the cuts had slid to. So each reads its neighbours' shards over the network, and then moves again. Its own shard is on its own disk.
2. **Each restored field is a batch.** After eight of them a block waits for a round, and so for the slowest reader and for the tree's connections, before it asks for the moving part. With the first, that
   took 0.5 to 1.2 s. `make_here` restores a field with no batch, but has only been used for states. In [a trial](snapshots-with-a-partner.md#tuning-the-copies) on local nodes, the checkpoint was then read
   after 0.07 s in place of 0.09, and the first step came no sooner. It was not tried on real machines, and was removed.
3. **The newcomer's inputs** hold everyone for 0.2 to 0.6 s. The spare could fetch those, and its part of the checkpoint, at a notice or while the leader waits for the silent machine.
4. **The queue** sets the steps that are redone.

## What was not built

| Idea | Why not |
|---|---|
| Survivors keep their worker, its memory and its connections | It would save the 0.1 s above, and the first touch of pages that the old worker has just freed. Every part of a worker would have to be able to stop and start again. |
| A spare with a worker that waits, or one that fetches at the first suspicion or at a notice | The newcomer is under 0.05 s behind the survivors here. Real links showed that this misled me, as above. |
| Giving up on a node sooner than 1.6 s | A pause of 1.4 s is promised to cost nothing. |
| Checkpoints with only what has changed | Every cotangent changes in every step. |
| Two copies of the checkpoints in reverse | A tenth of a large cluster could then take the last two. |
| Two checkpoints in the queue at once | Each holds its buffers from when it is queued, and the plan has room for one. |

## What went wrong

Closer checkpoints made three seeds of the simulation fail, and each showed an older fault.

- A job that had found a slow link waited 18 s for a checkpoint of four slow steps. It now leaves at once if its last is under 10 s old.
- Where steps took seconds, a window could hold two of a straggler's steps and four of the others'. It then seemed only 2.5 times as slow, and the count of its 10 s began again.
- A simulated worker that was fetching its checkpoint never said how far it had come, so the job's end waited for ever. A real one answers.

Two faults came to light later.

- **A node that started again found its port in use.** A worker that its killed predecessor was starting has copies of all its descriptors, until it runs its own program. With that moment stretched by `strace`, the port
  outlasted the reaped node in three trials of three, and without it in none of three. Linux cannot keep a descriptor from a child for that time, so a node waits up to 10 s for its port.
- **An epoch could begin from an older start though a later checkpoint's holders were back,** since it looked for them only beside its start. It now looks once more before its workers run.
