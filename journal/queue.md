# The queue: turns, sizes, and years of results

All timings are from one 32-core machine that was shared with other work, at load averages of 90 to 280.

## The problem

Jobs started in the order of submission, each at the size that an idle cluster would give it. Every receipt stayed
in the ledger, which is encoded whole after each 200 entries. And every 2 s, each node asked the leader about
every result on its disk.

## First come, or fair

`bench/load.py --users 60 --burst 25 --seconds 40 --steps 100`, on 4 nodes of 2 cores: 215 submissions, one run each.
The load average fell from 257 to 139 during the first, and rose from 139 to 172 during the second.

| Wait, s: median and worst 1% | Light | Chains | Impossible budgets | Heavy | All done after |
|---|---|---|---|---|---|
| First come, at full size (7177c3c) | 93.8, 101.4 | 1.7, 95.5 | 95.3, 97.8 | 38.1, 92.0 | 148 s |
| Fair, and sized by the queue (chosen) | 1.1, 8.7 | 1.3, 3.6 | 0.5, 0.9 | 6.0, 29.1 | 36 s |

Even the heavy users gain, because a job on one node needs no network. The comparison does not tell the
order's part from the sizes', and a crowded machine punishes jobs that span nodes more than a real cluster would.
Under first come, only a chain's first job waited long, since the queue had emptied by its second.

## What a turn goes by

These were argued, not measured. What a user holds now is not enough: a chain holds nothing between its jobs, and
would always win. What a user has held is not enough either: a newcomer with 500 jobs would have everything until
the past was level. So the two are added. The past lives in the leader's memory, where floats and wrong clocks do
no harm to the ledger. An election loses ten minutes of it.

Jobs take hours, so turns alone would still starve. A job can already take a checkpoint and move, and now does so
for another user. The danger is two users who take the same machines from each other for ever. A move is made only if,
with the loser placed again, it does not just swap who has more.

## What a cold start costs

The main job's grid on 512 ranks for 4 steps, on one node. Seconds outside the sweeps, one run each:

| The machine has | |
|---|---|
| Nothing | 6.1 |
| The kernels, and a plan for other cores | 3.3 |
| The kernels and the plan | 1.0, 1.1, 1.2 |

So a calibration keeps its machines and, since sizes are few, mostly its size. Worker processes and input files are
not kept: they are within the last row, with the client's own files, and an idle worker would hold memory that is in no seat.
The turn matters more than any of these. The freed cores went to another job within milliseconds, long before the optimiser
could answer, so a saved job leaves a claim on them.

## What the load found

- One commit for each start allowed 10 to 14 starts a second. At the peak, 36 to 49 of 64 cores were in use while about 60 light
  users' jobs waited, and their worst 1% was queued for 21.6 s. Starts are now committed together. The next run gave 6.6 s,
  but had jobs of 200 steps in place of 1,000.
- A job that began on one core stayed there while anyone kept the queue full. It now moves once its user is due four times as many.
- A wrong gradient, from a fault in the kernels: see [Zeros that were not yet there](kernel-scheduling.md#zeros-that-were-not-yet-there).

## A ledger that levels off

A receipt takes about 320 bytes, or 230 MB a year at 2,000 a day, and by default none may be lost.

- **A cap on results** would refuse all work within weeks.
- **A receipt of its own in the store** must change when an owner comes or goes, and the store's clean-up rests on no name being used twice.
- **Volumes by date** make a look-up by id read them all.
- **Chosen: 256 pages by id, each replaced whole**, with the ledger as a cache in front. A commit names the page that it has read, and
  is refused if that has been replaced.

`EBBTIDE_DAYS=N cargo test -p ebbtide-controller levels_off -- --nocapture` runs the real ledger with 400 users. It has
2.93, 2.97, 2.96 and 2.97 MB after 5, 10, 15 and 20 days, when the largest page has 38 kB.

A node asks about a result once, and is told of removals unasked. It still lists its folder in each round, and rests longer as that
grows. Scrubbing and repair take a bounded part of a round. Shelves of that size have not been timed.

Retention first went by the ledger's stamps, in the design. But one leader with a clock years ahead would then delete every result, so it counts the ticks that
leaders have lived.

## What the simulation found

Its `tenants` storm has users who share, remove and ask again, with receipts filed at once, drains, and a retention of 20 s.

| Seeds that failed | Cause |
|---|---|
| 31 of 50 | A receipt that was filed before the next expiry was given ten minutes' benefit of the doubt. It now waits to be dated. |
| 1 of 12, in the scene `drain` | Two new controllers were added at the same time, and Raft refused the second for ever. The loss of two of five could have met the same. |
| 3 of 600 | A late copy of a submission brought back a removed result, since its number was remembered with the job. |
| 1 of 2,000 | The cure for that told a client "no such job" for ever, if an outage had outlasted its retention. |

## Small jobs behind large ones

Behind one user's six large jobs, that user's small one waited 154 s. Only the chosen way was built. The others were argued.

| Way | Verdict |
|---|---|
| Shortest first | The job still waits for a running one to end, which may take hours. |
| A large job makes way | A checkpoint and a restart of 500 machines cost more than the small job does, and a stream of them starves the large one. |
| Cores that are kept idle | Every large job pays, all the time. |
| **Borrowed cores, and memory that is kept free** | Chosen. Cores can be shared and memory cannot, so P5 stands. |

A borrowed seat holds no cores in the ledger, so every sum of what is given out stayed as it was. The price is a sixteenth of the
memory, one more attempt for a job that needs that too, and a forecast from every client. On three nodes of one core under six
endless jobs, the same user's three small ones were queued for 3, 3 and 11 ms. Another user's large one was queued for 2.1 s.

### Rehearsals of the load

`bench/load.py --users 100 --burst 10 --seconds 40 --kill`, one run each, at load averages of 60 to 170 on 32 cores. They show
faults, and are no timings: the third also had more cores and lighter small jobs.

| Run | Light users' worst 1% in the queue | Small jobs' | What it showed |
|---|---|---|---|
| One lane, in the order of standing. 12 cores, `--large 3 --steps 300`. | 46.7 s | 74.1 s | The large jobs were foreseen at under a minute, and filled the lane. |
| Twice the width for jobs of 5 s or less. The same load. | 20.9 s | 49.9 s | The lane was saturated, and a busy user's one small job came after every burst. |
| Lone jobs first, as they came. 16 cores, `--large 1 --steps 50 --large-steps 60000`. | 6.6 s | 6.2 s | The worst small ones were queued through the election. Four submissions failed, whose upload's holders died after the client had been told that it was there. Clients now send it again. |

In the first and third, the two dead machines held both copies of part of a large job's checkpoint, and it waited the two minutes.

## Full disks

A lack of room was a setback on some paths and a failure on others. The lead now sorts it in one place, and the simulation no longer
excuses such a failure. Trying each machine in turn would take most of an hour among a thousand, so nodes say in their heartbeats that they are
full. The first scene passed without the fix on 23 seeds of 24: its full disks also stopped the controllers, so no failure could be committed. Real stores
leave room for the log.

The causes that kept a job's turn were a list, which lacked `HoldersAway`, a lost checkpoint, an upgrade, and a machine that had
come back. Now all causes keep it, except a move that the leader asked for.

## A leader that steps aside

A leader cannot tell dead nodes from its own bad link, or a slow disk from a slow cluster, without another's word. A rule such as
"step down when half are silent" would hold an election whenever a rack is lost, and could elect the same node. So the leader
has the other controllers call the silent nodes and time their logs, and hands over by Raft's transfer to one that does better.
Each handover raises the nodes reached, so there is no cycle. Above 64 nodes it goes by a sample, and one that has just stepped aside is passed over for a slight gain.

## What is left

- A small job waits if running jobs need all the memory.
- A job that is queued when the leader dies waits for the election, which is most of the 5 s.
- A light user's large job waits for one that has under 30 s to go, or has run for under 20 s.
- A job with no budget, from a client that sends no forecast, may be given too little memory once or twice before it has enough.
- The leader walks the whole queue at each change, and for each heartbeat that it holds. That has not been timed with 10,000 jobs on 1,000 machines.

## The rules, as of 0.3.0

Users take turns. The one goes first who has the least of the cluster, counting what they hold now
and what they have held of late, divided by their weight. Cores or memory count, whichever is the
greater part, and the past fades by half in ten minutes. A user's own jobs go in the order of
submission. A user's *due* is their weighted part of the cores, among those who have jobs; what one
cannot use goes to the rest.

- **Jobs that fit pass those that do not.** A job that does not fit is passed by any that does. Once
  a user's first job has been passed for 30 s, machines are kept for it as they come free, for one
  such job at a time.
- **A fault costs no turn.** A job that one has stopped starts again ahead of others, and machines
  are kept for it at once.
- **Long jobs make way.** If that user has less than their due, jobs of users who have more take a
  checkpoint and go back to the queue, or on to fewer cores. That spares a job's first two minutes
  on its machines and its last 30 s, and never just swaps who has more. The move counts among its
  `recoveries`. For a user who holds no cores at all, this is done after 2 s, and spares only a
  job's first 20 s and its last 30 s. A job that ends no step within 20 s of being asked goes
  without a checkpoint. Each time that it does so doubles the 20 s.
- **A calibration keeps its turn and its machines.** When a job of a `--series` is saved, its cores
  are kept for the next for a tenth of its time: at least 1 s and at most 30. Only users who stand
  better, or are overdue, can take them. The next job also goes ahead of its user's other jobs, and
  to the machines that have its kernels and its plan. Jobs of one program that follow one another
  get the same without a name, from the third on.
- **Duplicates share one run**, which stands in the line of each user who has asked for it. It stops
  when the last of them cancels it, and for those who did it stays cancelled. One that has failed
  runs again only for whoever submits it again. Another user's job with other settings is joined
  only once it has been planned, so that nobody is refused for someone else's budget.

Alone, a job gets all that shortens it. Among others, it gets its part of its user's due, and starts
on half of that if no more is free. Under a full queue that is one machine, or the fewest that have
its memory, since a job does the most for each core there. Machines that are then left over stay
idle, unless smaller jobs come or `--machines` divides the cluster evenly. When users outnumber the
machines, it is a power of two of one machine's cores. A long job moves to more cores when the queue
has emptied, or when its user has come to be due four times as many.

No byte is given out twice, and no core except in the express lane. `--threads` may pass a job's
cores only where it has its machines to itself, and `--ranks-per-process` starts at least a thread
in each process. A job that turns out to need more memory than it was given waits for more, unless
the whole cluster has too little.

| The lane | |
|---|---|
| Cores | A quarter of each machine's, rounded up. No job enters once a quarter of the cluster's are lent. A job of 5 s or less has twice that room. |
| Memory | What is free. Other jobs leave a sixteenth of each machine's free, unless they cannot run without it. |
| Who may enter | A job whose user has nothing running, or only jobs of at least four times its work, and fewer than five small ones waiting. These go in the order in which they came. Other small jobs may use half of the lane, while some job of four times their work runs. |
| For how long | Two minutes. A job with more than 30 s to go then takes a checkpoint and joins the queue. |

A submission past a limit is refused at once, by name, with exit status 2. So is one that would pass
10,000 unfinished jobs in all, of which the last 1,000 places are for users with fewer than three.
The uploads of a submission that was interrupted make way for the next 30 s after their last
transfer, if the quota has no room for both. The owner of a saved result needs no room to ask for it
again.

The dates that are shown decide nothing. They follow the median of the machines' clocks. With fewer
than three machines, a jump forward is believed after a minute, and a job keeps the date that it was
given.

In the load generator, three users fill the cluster with large jobs and now and then ask for a small
one, five submit bursts, and the rest are light. It reports each kind's time in the queue, which
includes the time between attempts, and holds light users' and small jobs' worst 1% to 5 s. On real
machines, `--start-at` fixes the time of the peak, so that two of them can be destroyed then.
