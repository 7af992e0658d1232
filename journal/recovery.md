# Recovery: epochs, checkpoints and their holders

## The problem

A job must survive any crash, pause or cut with the same bits, on one code path from a laptop to a
thousand machines.

## One way to fail

Everything that goes wrong ends the job's epoch, and the next starts from the last checkpoint. There
is no repair of a running epoch. SIGTERM, a straggler and a move to more machines are the same thing
with a checkpoint first. The controllers only choose machines and fence. The epoch's first node drives
it, so they see no per-step traffic. Nodes count silence in ticks that they have lived through, so
that their own pause does not make everyone else look dead.

## Clean-up that cannot race

Pins with a grace period leave a window between "this is dead" and the deletion. Instead a blob's name
includes a lease that the ledger never hands out twice. Dead is then for ever, and a node may act on a
stale answer. Leases come from a clock that the ledger forces to grow, not from the log's index, so a
lone controller that has lost its log does not reuse one.

## Where the copies go

- **Every copy drawn by rendezvous hashing** was the first design. A checkpoint has hundreds of
  chunks, so any two machines held both copies of one. With a rule that gave a checkpoint up after
  eight failed reads, pausing two of six machines for 36 s deleted all of a job's checkpoints. An
  independent check on real machines found that. The simulation had excused it.
- **Chosen: the first copy drawn, the rest on its neighbours in a ring.** Of the 66 pairs among 12
  nodes, 12 hold both copies of something. A job also waits for holders that are down, for as long as it
  has run, between 2 and 30 minutes. The simulation now excuses no lost checkpoint. Inputs and results
  are still placed so. A checkpoint's first copy [stays where it was written](scale.md#checkpoints).

## How often

| Rule | Measured |
|---|---|
| 50 times the worker's own cost, and at least the checkpoint's duration | Every 3 s, and 16% on the wait: the main grid, 2,000 steps, 16 machines of 4 cores |
| At least ten times its duration (chosen, and [25 times](early-repeats.md#checkpoints) across machines) | 4.1% over four pairs of runs, which ranged from 0.7% to 8.0% |

The worker's cost was the wrong measure. Over 17 checkpoints of 28 MB, the thread that saves took
0.27 s of processor time, and the node, which hashes and syncs, 1.9 s.

Under the first rule, a local benchmark (256 x 256, 32 ranks, 2 threads a node) froze ten machines in turn.
The job was back where it had been after 9.8 s in the median and 19.1 s at worst. The whole wait grew by
more than their sum, from 226 s to 486 s. The machine's load doubled meanwhile, one epoch had no spare,
and a resumed reverse sweep must rebuild its snapshots; the run cannot tell these apart.

On the full main job, on 16 machines and a spare, twelve losses added 15.5 s in the median and 40 s at
worst, against a target of 15. Detection and restart took 5 to 7 s. The rest, in the reverse sweep, was
rebuilding snapshots on every machine from the nearest of 14 forward checkpoints. A job now keeps 30,
but they come less often, so the target is likely still missed there. Reaching it needs the surviving
machines to keep their snapshots across epochs.

The spacing rule then made losses worse: 31.1 s in the median and 73.6 s at worst. After a resume in
the reverse sweep, the wait for rebuilt snapshots counted as the first checkpoint's duration, and put the
second off by ten times as long. A checkpoint is now timed from when the first rank reaches it. That
change has not been measured on real machines.

`bench/checkpoints.py` compares the default with `--checkpoint-interval` of a year. A switch that turns
checkpoints off was the other way, but an interval has a use on a shared file system too. Its only
trial was a small job at a load average of 90, where two pairs gave 3.5% and 37.5%: that shows only that it runs.

## What a checkpoint costs the node

A profile of one 750 MB checkpoint of the main grid put 41% of the node's time in `write`, mostly for
fresh pages of the file cache, 12% in syncing, 12% in hashing and 6% in its own copies. It hashed every
byte three times: to name the blob, to seal the chunk, and to check the seal on its own shelf. A seal is
now made from the blob's hash, pieces are one chunk long, and only a chunk from another node is checked.
User time fell from 0.56, 0.61 and 0.69 s to 0.40, 0.48 and 0.38 s. System time ranged from 0.6 to 3.2 s on
a crowded machine, and hides any change. Bypassing the file cache was not tried: a recovery would then
read from the disk, and the whole cost is about a thousandth of what 32 cores do between checkpoints.

## Blame

A job that cannot reach a node blames the link, and does without one end. That blame used to last until
the node restarted. When the controllers' leader paused, the job's 6 s ran out before an election and 4 s
of silence did, so a healthy link stayed blamed, and two such pauses left a job on one machine of three.

- Forgetting the blame when the node is declared down is not enough: it may wake first. So an accused
  node is declared down after 2 s of silence, before the next epoch can begin.
- A real cut heals too, so every blame lapses, after a minute that doubles. Probing the link instead would
  test the nodes' port, and not the workers'.

The same test seemed to show a race, with "cannot read a checkpoint" for ever. It was the test's own
doing: it failed two of three stores to hold the job at saving, while the resumed reverse sweep still
had older checkpoints to read. It passed only when repair had happened to fill the third store.

## Detection and restart

Seconds from the fault to the next epoch, and from there to the first new step. The main grid, 512 ranks,
three local nodes and a spare, in the forward sweep. One run each, at a load average of 56 to 97 on 16
cores (higher before than after), so only the large differences mean anything.

| Lost | Before | After |
|---|---|---|
| A follower, killed | 0.2 + 9.4 | 0.1 + 2.0 |
| The lead, killed | 4.0 + 5.7 | 0.4 + 1.2 |
| A follower, silent | 3.7 + 1.4 | 3.6 + 1.2 |
| The lead, silent | 3.9 + 6.0 | 3.9 + 1.9 |
| The lead that is also the controllers' leader, killed | not run | 3.3 + 2.2 |
| The same, silent | not run | 5.4 + 2.2 |

A new lead planned and compiled again, and so did any lead whose seats differed in free memory. A second
node now holds the prepared job, and a like spare reuses it. Keeping it in the store would also cover a
power cut, but would hand one build's kernels to the next. The 4 s for a silent node stay: only a closed
port tells death from load. Closed ports first broke Slurm, where the controller outlived the others by
half a second, declared them down, and so left its successor nobody to wait for.

## An old disk

It looks like a plain restart, so every restart is treated as one: the controller asks the others for
their votes and logs, and helps to elect nobody who falls short. Waiting for all of them would be safe,
but a cluster would not come back from a power cut with one machine dead. So after 3 s a majority will
do, with what other nodes have heard committed. The manual states the gap that this leaves.

## Does the simulation catch anything?

Each bug was planted alone, and run on seeds 0 to 199, before the simulation was made stricter about
lost checkpoints.

| Planted bug | Seeds that fail |
|---|---|
| The Raft log is not synced | 146 |
| No fence: any epoch may report | 2 |
| A commit after one copy | 6 |
| Clean-up takes a checkpoint that is being written | 5 |
| A job's identity ignores its inputs | 200 |
| Chunks' checksums are not checked | 6 |
| A restarted controller trusts its disk | 0, then 3 once an old disk could join a majority that was behind |

It also found real ones:

- A job with no budget kept all of a machine's memory from the next.
- `verify` overlooked the label by which a result is found without controllers.
- A submission that arrived late undid a cancellation.
- A checkpoint counted as lost when its holders went down in the middle of the read.
- A controller that was elected just after it had replaced another could be found by no node, itself
  included. One seed in 10,000 showed it.

It replaces `FileDisk`, so it cannot see a missing sync there.

A seed repeats only because each runs in a process of its own, with `getrandom` replaced: Tokio's `watch`
channels and openraft's timeouts draw their own random numbers.

## Checkpoints among repeats

A resumed reverse sweep may have far to repeat before it reverses a step, and [could stall there](bugs/stalls-in-repeats.md).

| Option | Verdict |
|---|---|
| Never shed the forward checkpoints | Full disks need the room, and faults may still come sooner than a thirtieth of the sweep. |
| Run the first pass again, for its checkpoints | The job would go back from its last checkpoint, as users see it. |
| A whole checkpoint among repeats | An endpoint would have to resume with both repeated messages and cotangents in flight, which nothing else needs. |
| **Chosen:** a state that is only loaded | It is written as the disk level's states are, and read as the first pass's are. |

Such a checkpoint takes the turn of one that would save reversed steps. So there are boundaries only where an epoch makes a state for the first time, and the
lead waits for the end of the repeats if that is within a sixteenth of the job. It does not wait if the last epoch gained nothing.

## The finer time-outs, as of 0.3.0

The manual gives each fault's main rule. These rows have the exceptions too.

| Fault | What happens |
|---|---|
| A worker meets with an error that is not the model's, or a job is not ready to start after 15 minutes | The job goes on without that machine. The third such error with no new checkpoint fails it. One machine's errors count once, for about 3 minutes, while another is yet to be tried. |
| A node dies, or is silent for 4 s | The same, on a spare machine or on those that remain. If they have too little memory, the job waits. A closed port counts as death at once. The controllers' leader is given up on within 2 s of the next election. |
| A working node is silent for about 2 s, and an idle one with as many cores is up | The same, without waiting for the 4 s. A pause of under 1.4 s never does this. If the node proves to have been back within 4 s, all get the full time for the next 10 minutes. |
| A link is cut for 8 s, in one direction or both | The same, without one of its ends. If that node is silent to the controllers too, it counts as down instead. |
| A machine takes three times as long as most for its work, for 10 s | A checkpoint, then the same without it. Each machine shunned doubles the time. |
| The leader cannot reach a node that another controller can, or that node cannot call the leader | The node is not given up on. After 2 s the lead goes to the controller that reaches the most nodes. Only if none reaches more than the leader does the node count as down. |
| The leader's disk takes 50 ms for a write, and another controller's a quarter of that time | The lead goes to that controller, 2 s after the fifth such write at the latest. |
| A controller is gone for 15 s, or returns with an empty or damaged log | Another node, or the same under a new identity, takes its place. A spare that has not copied the log in 30 s is passed over. |
| The only controller returns with an empty, damaged or old log | It takes its ledger back from the store before it answers, and jobs go on from their checkpoints. It waits up to 3 s for nodes that are down. |
| A stored chunk cannot be read, as at a bad sector | The same. It is kept until another copy replaces it, and counts as missing after 10 s. |
| A controller's log is locked, or cannot be written or synced | The node waits, and tries again. A log that cannot be read for 20 s counts as damaged. |
| A disk is full when a job resumes from a checkpoint | The job goes on without that machine if its ranks cannot start there. If no other has room, it keeps only its newest checkpoint, and tries again every 3 s for as long as it takes. |
| A disk is full | Other machines take its share of the store, and its ranks if they cannot start there. Ranks that are running stay. New jobs avoid it until it has room, or for a minute if only one job found it full. No result is deleted. |
| A controller's disk is filled to the last byte | It goes on with room that it has set aside, the 4 MiB of `node.ballast`. Once that is used up, it serves its chunks without its vote until there is room. |

These times hold in a large cluster too, with three exceptions. A link is blamed only once all the
job's machines have answered, and the leader has heard from the one that is accused. A job shuns a
slow machine or a failed link for a minute, and for twice as long each time after that. A recovery
does not compile the job again, since its new lead takes that from the store. If a like machine
takes the lost one's place, the other ranks stay where they were.

Checkpoints are taken in both sweeps, in the background, and are spaced to take about 2% of a job's
time. On one machine or a shared disk, they are at least 2 s and ten times their own duration apart.
Across machines they are at least 1 s and 16 times their duration apart, and further if the job
measures a higher cost. After a fault it takes them more often for a while.
