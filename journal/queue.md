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

## What is left

- An impossible budget is refused only when its job has a seat, since the plan is made there.
- A job with no budget, from a client that sends no forecast, may be given too little memory once or twice before it has enough.
- The leader walks the whole queue at each change, and for each heartbeat that it holds. That has not been timed with 10,000 jobs on 1,000 machines.
