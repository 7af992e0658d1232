# Machines of unequal speed

## The problem

In the main job on 25 machines, the slowest was busy for 83% of the time, the mean one for 57% and the idlest for 32%.
That promised up to 1.45 times. The planner also left 5 of 31 machines idle, and 151 of 500.

All times below are from seven machines of 8 cores, with a quarter of the main grid, 128 ranks and 10,000 steps. Every
run had the same checksum. Nothing was timed on more machines.

## Measuring speed

| Option | Outcome |
|---|---|
| A probe before the job | Not built. One machine showed 0.66 in the first pass and 0.5 in reverse, so no probe stands for a job. |
| Each node's own pace, for each program | Not built. It says nothing of a new program. |
| **The time in ranks, over their planned work, relative to the job's other machines** | Chosen. The reports already carried it. A node keeps its own rating, which so outlasts an election. |

It misses a thread that waits for a core between two turns. With a node confined to four cores, the first pass showed nothing, and the
reverse pass 0.7 of the usual speed. It also blames a machine for any error in the planned work of its ranks.

## What a deal gains

Seconds in the two sweeps, in the order in which each row's runs were made.

| The machines | Even deal | By the last job's speeds | A first job, which moves after 3 s |
|---|---|---|---|
| As they came, rated 0.83 to 1.34 | 48.2, 48.8 | 49.5, 46.7, 49.5, 49.6 | 49.1, and no move |
| One confined to four cores | 59.1 | 48.3, 55.8 | 58.1 |
| One robbed of half of every 400 µs, which left it 0.4 of its speed | 86.4 | 57.3, 61.6 | 62.7 |
| Later, when one had slowed to 0.6 by itself, and got no ranks | 60.7 | 52.5, 56.1 | 55.8 |

**The guess that any spread is worth evening out was wrong.** In the first row the busiest machine's work fell by about 14%, and the wait did not.
Speeds waver by some 15% from second to second, and evenly loaded machines all wait for the slowest of the moment. So a move
now expects 15% less than the speeds promise, and the 1.45 is an upper bound that will not be reached.

**Half of the ranks is too many for a machine at half speed.** With one rank a core, nothing hides its crossings, and it delays every message besides. In the
third row it had 7 or 8 ranks, and six sound machines alone took 48 to 49 s a little later, with a newer build. So such a machine now keeps its seat, and with it the plan, but gets no ranks.
That was not timed against its half share in adjacent runs.

## Moving during a job

A move is a checkpoint and a new epoch, which took under a second. It loses the snapshots, and the use of the kept payloads. The
estimate for those, 0.7 of the first pass that is yet to be reversed, rests on one early move.

`bench/uneven.py`, once, with the final build. The sound run took 49.0 s, though one machine may still have been slow by itself.

| One machine is robbed of half its time | Wait, s | Added | Aim |
|---|---|---|---|
| From the start, and the last job has rated it | 52.2 | 6% | 15% |
| From the middle; the job moved 3 s later | 62.7 | **28%** | **missed** |

The lost snapshots and payloads seem to be the limit: noticing and the missing machine explain only 3 to 5 of those 14 s.
Near the turn a move costs about what it saves, and an earlier build stayed there.

| Something cheaper | Why it was not built |
|---|---|
| Send the moved ranks' snapshots | 8 ranks hold 0.9 GB, or 5 s of a link, and the other workers would have to outlive their epoch. |
| Write all snapshots to the local disk first | About 0.75 GB a machine, and a second kind of checkpoint with one copy. The payloads are still lost. |

Against flapping, both halves of the watched stretch must call for the move, and the stretch grows with the cost and doubles with each epoch. The simulation
found that a machine at half speed could pass for one at a third where steps are long, and be shunned. It also found
that shunning a straggler with no spare led to three moves, where taking its ranks needs one.

A deal costs a short-lived worker, and a second copy of the graph in the prepared job. It is made with the ranks' backlogs counted, so that it fills no machine.

## How many machines

| For that job | Forecast | Measured |
|---|---|---|
| Work, in seconds of a core | 1,348 | 1,960 by the mean machine, 2,400 by the busiest |
| Waiting for the network, at a round trip of 1 to 2 ms | 24 to 48 s | about 6 s |

So the defaults now double the work and take a quarter of the bytes, and the tolerance is 3% in place of 5. The leader then
corrects both terms by each program's last job. It takes the busiest machine's work, or unequal speeds would count against the network.
The old forecast also took all seven machines here, so only a test against a made-up cluster shows the gain.

## Losses and checkpoints

`bench/losses.py` on five of the machines, with two spares, once. Four went silent, 22 s apart; the first just after the turn.

| | Measured | Aim |
|---|---|---|
| A loss adds, s | 3.0, 13.9, 12.5, 10.9 | **median 6, worst 10: missed** |
| Checkpoints add, in two pairs on six machines | 1.0%, 1.2% | 3% |

Noticing took 2.4 s in the two losses whose logs were read, and the restart 0.6 to 0.9. The work since the last checkpoint was up to 5 s. The largest part, 2 to 6 s, was the way
back from the nearest forward checkpoint, which came every 2,300 steps. Checkpoints have room to come twice as often, which should halve both, so their rest went from 33 durations to 16.

## The rules of placement, as of 0.3.0

cluster has too few in all, it is refused. Without that option it gets the fewest that have its
memory and come within 3% of the shortest wait, and never more than a core for each rank. Slow
machines are taken last. The wait is foreseen from the traced program's arithmetic, crossings and
bytes, and from the machines' speeds and round trips. It is then corrected by how long the program's
last job computed and waited, or else by other programs' jobs. The leader remembers those for six
hours, unless it is replaced. A series keeps its number of machines while that is within 7% of the
best. Nodes that share one machine, as under `up`, measure no round trip, and give each rank a core
if they can. Ranks are dealt out by the machines' speeds and the traced communication graph, so that
the busiest machine has a short border. The first machine *leads*: it plans, compiles for each
vector width present, takes checkpoints and saves the result. A job with 30 s or more to go moves
when it could have a quarter more cores, as when lost machines return, and no other job is waiting.
It takes a checkpoint first, and stays if it cannot. Ranks go in step, so a job is as slow as the
machine that takes longest over its share. Each job therefore measures how long every machine works
for, and the next job gives the faster ones more ranks, as far as their memory allows. One gets none
if even a single rank there would hold the others up. Nor do those with under 65% of the median
speed, as long as they are at most a tenth of the power, since they delay every message. A node
keeps its rating for 15 minutes. A new deal needs no planning or compiling, and changes no bit.

A running job moves its ranks too, through a checkpoint, if it expects to save 5% of its wait, and
more than the move costs. The cost is about 1.5 s, and one more repeat of most steps that are yet to
be reversed, since the snapshots in memory are lost. So a move is cheap in the first seconds, and
dearest when the first pass ends. The speeds must have held for 2 s, for 24 steps, and for a fifth
of that cost. Each of the job's `recoveries`, of which a move is one, doubles the seconds and the
steps, and after the first the whole cost counts. None of that raises the watch past 2 minutes.

Nodes that share one host are not rated. A node that takes over three times as long as most for a
step, for 10 s, loses its ranks whatever the move costs, to a spare if there is one.
