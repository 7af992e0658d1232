# Anchors in place of lost snapshots

## The problem

A silent loss should add 4 s to a job on several blocks, 7 s at worst, and 15 s to a job of half an hour. It added 10 to 17 s to a job of 63 s.
That job had 360 x 360 x 16 cells, 2,400 steps and 45 snapshots, on four nodes of one thread and a spare. So each block was a 32nd of the main grid, and steps were repeated
as often as in the main job. Relays gave a round trip of 2 ms, and 150 MB/s to all of a node's incoming connections together. Stores were in memory. At 5e1a7e22, and a load average of about 40:

| One loss, at this part of the job | Detecting | Starting | Redoing | Rebuilding | Added, s | Steps lost | Repeats, of 3,673 unbroken |
|---|---|---|---|---|---|---|---|
| 0.15, forward | 1.8 | 0.9 | 0.6 | 10.4 | 13.6 | 151 | 4,135 |
| 0.3, reverse | 1.2 | 1.5 | 1.7 | 12.5 | 16.8 | 28 | 4,243 |
| 0.6, reverse | 2.2 | 1.4 | 5.6 | 1.0 | 10.2 | 32 | 3,766 |

The 500 further repeats explain only 3 s of that rebuilding. The rest may be the host's load. A loss every 10 s made the job 3.4 times as long.
The first pass left four checkpoints, and once 17 s passed between two.

## Losing only the lost machine's work

None of these was built. The figures are estimates for the main job on 32 machines, whose first pass takes 8 s of work, and brings each block 2.3 GB of packed halos over links of 110 to 245 MB/s.

| Survivors keep their snapshots, and | Why it gains little |
|---|---|
| A spare replays the lost area from its neighbours' logs | It must take in the same 2.3 GB, and repeat as many steps as all blocks do now. The others wait for it, so nothing is gained. |
| All survivors replay a piece of it each | Four neighbours send 0.6 GB each, and the pieces cross 2,500 times. That is 2.5 to 5 s, where rebuilding takes up to 6.5. Every job writes its halos twice, and machines hold several blocks. |
| The area is remade from the survivors' previous snapshot, with no logs | A step reaches one cell, and snapshots are about 100 steps apart. So this is only 13% of the work, and free for an unbroken job. But eight neighbours send 0.8 GB each, and a sum that feeds back into the state breaks it. |

## What a loss really costs

With `s` snapshots, a schedule repeats about `s * s / 2` steps once, and the rest twice. A resumed one repeats `s` steps once for each anchor. So `s / 2` anchors
make up for all the snapshots, which is 72 in the main job, and anchors `s` steps apart leave fewer repeats than were planned. I had thought that rebuilding was a whole forward run. It is half of one.

An anchor thus spares `s` steps after a loss, and costs every job one checkpoint. That is 10 to 20 steps where cores are the limit, and about `s` where links are. No fixed rule suits both.

## What was built

| Change | What it gave by itself |
|---|---|
| Shards are packed in bands of 48 rows | A state took 20.5 MB where its cells take about 39, and the fixed part 5 MB. In a trial on stored layers, the layers above alone left 5.8 bytes an element, and the rows before with them 3.2 to 4.0. |
| The first pass measures a checkpoint's cost, by its steps during and between them. Checkpoints get 2% of the job, and anchors 1% more. | While it believed low costs too, the job above took 21 to 31 anchors where it had 4, under more load. |
| A job keeps up to 256 anchors | See the simulation below. |
| After a fault, checkpoints come at Young's interval | Not measured alone. |
| A node fetches the next anchor ahead, and the lead reads the manifests once | Not measured alone. |
| Working nodes beat five times a second, in clusters of up to 50 | By the time-outs, 0.4 s on average. Not measured alone. |

## What it gave

The host's load average was 160 to 260 on 32 cores, and one job's wait varied by two times. So **no time was measured that could be held against the aims**, and no long job was run.
These counts are of 160 x 160 x 16 cells with 44 snapshots, run side by side. Every run had one checksum. They are from before the last change, which follows them and leaves fewer anchors.

| One loss, at this part of the job | Repeats before, of 3,720 unbroken | After | Stalled before, s | After |
|---|---|---|---|---|
| 0.15 | 4,177 | 3,104 | 3.7 | 3.6 |
| 0.3 | 4,219 | 3,320 | 6.0 | 7.4 |
| 0.6 | 3,752 | 3,285 | 13.7 | 8.1 |

Their waits grew by 52, 19 and 9 s before, and by 30, 26 and 3 s after. With a loss every 10 s, the job took 218 s and 7,557 repeats before, and 130 s and 4,026 after. Unbroken, it had taken about 100 s at a higher load, and 75 to 89 s at a like one.
In the simulation, 6,000 steps with 100 snapshots repeat 5,970 to 6,077 after one or two losses at the turn. By the arithmetic above, the plan has 6,850, and thirty anchors would give 9,000.

## What it cost

At 1616e318 a measurement could lower the guess of a checkpoint's cost to an eighth. That job then took 58 to 64 checkpoints where it had taken 21 to 23. Beside a run with none, it used 13, 19 and 13% more processor time, and waited
10, 14 and 6% longer, where 3% were meant. Beside the old rule it waited 0 and 6% longer. So the measurement misses about two thirds of the cost. Deleting, counting copies and the ledger's transcript all come after it, but I did not find which matters.

A measurement can now only raise the guess. So checkpoints are 16 times their duration apart or more, as before, and anchors add their 1%. That gives up most of the gain in the steps that a loss undoes.

## What failed

- The rest was first the measured cost times the lesser of the last two durations. In the simulation those differ tenfold, so one seed spent twice its share, and others varied from 3 to 7 s. A median of nine mended that.
- I took a simulated checkpoint to cost under three steps. It costs about six, since blocks drain their queue and wait for their sums. So the scene with 50 snapshots could not afford its anchors, and repeated a step
  1.35 to 1.40 times, where 1.56 were planned and the scene allowed 1.25. That is 4,060 to 4,194 repeats for a limit of 3,750. It stays as an expected failure, beside one with 100 snapshots that passes. So does its variant with a second loss, at 4,179.
- Later, anchors were given 3% of a job's time in place of 1%. On two seeds, that scene's repeats fell from 4,338 and 4,025 to 2,925, which is within its limit. But every job that is short of anchors would pay for it,
  with a cost that the measurement understates, and a job with dearer checkpoints would have the same bug. It was undone.
- The simulation found two bugs before they landed. The fixed part was sent only with the last manifest, which can be an anchor made among repeats. And a boundary was rounded to a sweep's end that lay before the proposal.

## What is left

[Later runs](what-a-loss-costs.md) timed all this, and looked into most of these.

- Losing the controllers' leader takes 4 to 5.5 s to notice, and any machine 4 s if there is no spare. Either passes the aim by itself.
- Where links are the limit, few anchors are afforded, and rebuilding stays. Only a replay on all survivors would shorten it.
- A checkpoint need not drain the queue. One that cost no more than its bytes would allow more anchors.
- The store repairs a lost machine's anchors at full speed, which may cost a long job as much as taking them did.
- Every machine still fetches all inputs, and the start was not shortened.
