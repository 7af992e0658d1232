# Tuning between machines

## The problem

The main job's reverse pass [waits for its busiest machine](where-the-time-goes.md#with-cheap-losses), which works 1.5 to 1.7 times as long as the mean one. Several of the balancer's rules had no figure of their own.
The commit "Keep the scratch variants of the balancer, the grain and the stretches" has the scratch build, as a patch to eca7a79a, and its scripts.

## What the earlier records showed

Seven jobs on real machines had logged every block's time in every round.

- **A small box looks slow in the first pass.** When a machine's share changed, its time there changed by that to the power of 0.75 and 0.79 in two jobs, and of 0.39 in a third. In reverse the powers were 0.86 to 0.96.
  Borders are the likely cause, since the balancer prices only their margins.
- **Sparing makes slivers.** Cuts keep their tree, so a spared machine's neighbour once had 17 x 512 cells. It had 0.6 of a usual share, and was the busiest machine.
- **A move cost the first pass 0.02 to 0.23 s,** by a regression of each job's pace.

I replayed those speeds with free moves, no sparing and cells that divide finely. These are the busiest machine's time over the mean one's, and not timings.

| Shares follow | First pass | Reverse |
|---|---|---|
| Nothing | 1.50 | 1.49 |
| Leads and lags in full | 1.20 | 1.47 |
| **0.4 of a lead, and all of a lag, as in the product** | **1.23** | **1.40** |
| No lead, and all of a lag | 1.25 | 1.40 |
| 0.4 of a lead, and 0.6 of a lag | 1.30 | 1.40 |
| The product's rule, with the whole pass remembered | 1.26 | 1.41 |
| The product's rule, with no bias against small boxes | 1.25 | 1.40 |

So cutting leads is worth about 5% of the reverse pass, and believing lags 6% of the first. No rule brings the reverse pass below 1.39, since speeds change. But the two jobs that spared machines had really been at 1.64 and 1.61,
where this replay gives them 1.34 and 1.43. **That made sparing the chief suspect.**

## On real machines

One set of 32 machines with AVX-512 ran 18 jobs of 7,200 steps, which had one checksum. These are seconds. Other ways to [send the copies](snapshots-with-a-partner.md) took three of those jobs, and rode along in the two marked *.

| Variant | First pass + reverse |
|---|---|
| **The product** | 16.9 + 33.6, 16.2 + 32.4, 17.7 + 31.3, 18.3 + 32.7, and 17.4 + 38.1 on 29 machines |
| On 26 machines | 16.2 + 32.3 |
| Fixed cuts, by the last jobs' ratings | 18.8 + 31.9 |
| *Calm:* only a mean theft beyond 20% spares a machine or leaves the log, and speeds go by lanes alone | 21.9 + 50.3 |
| Calm, with checkpoints 10 s apart | 18.8 + 47.3 |
| *Slack:* boxes may grow by 1.25 in place of 1.45, and that memory lets repeats run ahead | 17.0 + 50.5, 17.2 + 32.2*, 16.1 + 31.2* |
| Calm and slack | 19.4 + 31.6 |
| More slack, from stretches of 60 steps in place of 96 | 19.1 + 35.1 |
| Thefts count in full in the first pass, and not for 0.3 | 15.7 + 42.9 |

**No variant beat the product, and none was kept.** A reverse pass took 31 to 33 s if the hosts left it alone, and up to 50 if they did not, so single runs show only large effects. The calm rules' first passes were all
slower than the product's, so **sparing was the wrong suspect.** A few machines fewer cost nothing that could be seen.

Every job also changed its lanes' grain twice a second, by the clock. These are the paces in the last eight, over each job's mean, with their standard errors.

| A stopped lane waits for | First pass | Reverse |
|---|---|---|
| **About 15 rows, as in the product** | 1.11 ± 0.02 | 1.01 ± 0.03 |
| 4 rows while a thread is idle | 1.13 ± 0.02 | 0.99 ± 0.03 |
| Always 4 rows | 1.11 ± 0.03 | 1.00 ± 0.02 |

So the 8% that [the model](beyond-a-lone-box.md#shorter-ways-through-a-batch) promised is not there.

## What makes a reverse pass slow

The slow runs had mostly left the log, which looked like the cause. The rounds of those eight jobs show that the robbery came first. These are ms for a reversed step, with the number of spans of about 250 steps.

| The worst theft among machines with cells | Under 10% | 10 to 20% | Over 20% |
|---|---|---|---|
| On the log | 4.2 (108) | 4.9 (74) | **7.3** (23) |
| Off it, in cuts that were chosen in reverse | 5.5 (1) | 5.2 (12) | 7.5 (6) |

**One machine that loses a quarter of its time costs more than leaving the log does.** The balancer's prices have that the other way round, and it once bore 7 to 12 ms for 1,000 steps before it left. But such a robbery lasted
only 3 to 10 s, and then often passed to another machine. So a readier rule may gain or lose, and is timed below. In 17 of 28 such spans the machine had been among the six most robbed of the first pass.

With no robbery, the busiest machine works 1.35 to 1.4 times as long as the mean one, which is what the replay above allows.

## Leaving the log sooner

The commit "Keep the scratch trial of leaving the log sooner" has this build, as a patch to fbf1ed38, and its scripts.

A fit to those rounds put a stall in reverse at 0.6 of one in the first pass, where the balancer counts 0.2. In a rough replay of their thefts, 0.6 to 0.8 took 0.7 to 2.3 s off the mean job's 36.5, nearly all in the two
robbed jobs. Asking a move to promise 0.1 or 0.25 s in place of 0.5 then changed that by -0.4 to +0.6 s. So only the first number was tried, as 0.7, on 31 real machines with busy hosts. The eight jobs had one checksum.

| In order | 1, cold | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| A stall counts for | 0.2 | **0.7** | **0.7** | 0.2 | 0.2 | **0.7** | **0.7** | 0.2 |
| The reverse pass, s | 50.3 | 39.6 | 43.7 | 46.7 | 40.5 | 35.1 | 32.8 | 44.6 |
| Repeats off the log, of about 7,070 | 2,714 | 140 | 1,343 | 180 | 899 | 535 | 150 | 1,057 |

**The jobs with 0.7 were quicker, at 37.8 s against 45.5, but the rule cannot have caused much of that.** It acts only by leaving the log. Jobs 2, 4 and 7 stayed on it, and took from 33 to 47 s. Job 6 left only for its
last 550 steps. These are ms for a reversed step, with their standard errors and the number of spans.

| The worst theft among machines with cells | Under 10% | 10 to 20% | Over 20% |
|---|---|---|---|
| On the log, in the jobs with 0.2 | 5.0 ± 0.1 (37) | 5.5 ± 0.2 (34) | 8.2 ± 0.5 (22) |
| On the log, in those with 0.7 | 4.5 ± 0.1 (38) | 5.2 ± 0.1 (45) | 5.6 ± 0.3 (21) |
| Wholly off it, in all eight | 6.8 ± 0.4 (8) | 6.1 ± 0.3 (11) | 7.9 ± 1.1 (4) |

The first two rows did the same work, so the jobs with 0.7 had milder hosts, even where no theft showed. The others also met all six spans with thefts over 35%, which took 10 to 18 ms a step. In three of their jobs the
log was left late, and a readier rule might have saved a part of that. But twice 0.7 left it at 4.3 to 4.8 ms a step, and the next spans took 5.2 to 8.1. A step off the log also cost more than the earlier 5.2 ms.
**So 0.2 stays. The trial shows no sure gain, and does not rule one out.**

The same jobs tried [the hint that fewer followers are quicker](tuning-sweeps.md#what-was-tried). One block among several already counts on only two, so they took turns with one, which doubles the lanes, every two seconds.
One follower gave 1.16 ± 0.03 of a job's mean pace in the first pass, against 1.08 ± 0.04 for two. In reverse they gave 1.01 ± 0.02 and 1.00 ± 0.02. The first gap is under two standard errors, so two stay.

## What each rule gains

| Rule of the balancer | Its own figure |
|---|---|
| Cuts slide at all | In one run with good ratings, fixed cuts took 18.8 s for the first pass against 16.2 to 18.3, and as long in reverse. With no ratings, the replay above gives 18% and 6%. |
| Leads count for 0.4, and lags in full | Only that replay: 5% of the reverse pass, and 6% of the first. |
| Robbed machines are spared | First passes took 18.8 to 21.9 s under the calm rules, which also measured speeds otherwise. |
| Their thefts count for 0.3 | In one run, counting them in full left up to 10 machines idle. That shortened the first pass, and its reverse pass was robbed. |
| The log may be left | 5.2 ms a step against 7.3, while one machine is robbed. On busier hosts it was 6.1 to 6.8 against 6.9. |
| A stall counts for 0.2 in reverse | 45.5 s against 37.8 with 0.7, [in jobs whose hosts differed too much](#leaving-the-log-sooner) to tell. |
| Such a move must promise 0.5 s | Only that rough replay, in which less gained nothing sure. |
| A spared machine keeps its pace | **None.** |

In one turn of the replay, on 16 machines, the two passes took 12.7 + 17.4 and 11.3 + 20.3 s as they are. They took 15.2 + 17.8 with fixed cuts, and 12.5 + 16.4 when leads counted in full. All had one checksum.

[The replay of recorded machines](wire.md#the-replay) reports no stolen time, so it cannot time the last six rows. No rule was shown to gain nothing, so none was deleted. Longer windows and narrower margins were not tried again. Repeats are 0.99 a step, and cannot be fewer.

## The leads of the design

| Lead | What became of it |
|---|---|
| Each machine follows its own schedule | Not built. [Snapshots on disk](snapshots-on-disk.md) leave one repeat of each step, and no schedule has fewer. |
| Store every second state | [Built](every-second-state.md), between machines. It gains only by longer stretches. |
| The first pass's snapshots lie on disk | [Built](snapshots-on-disk.md), and [copied to a partner](snapshots-with-a-partner.md). |
| Those snapshots are also the checkpoints | **Not tried.** They are caches, which are never synced and may be given up. A checkpoint must outlive all its machines' processes, and be read by any division, so this is another design. |
| A machine that turns slow hands over its repeats | **Not tried.** Its states would have to come back over its link. At about 15 MB for every second step, that is over 1 GB/s, where a link carries about 100 MB/s. |
| It hands over a strip of cells, with its part of the log | **Not tried.** The log holds only a ring round each box, so a new cut's halos are in nobody's log, unless it moves by less than a halo. Even free moves would [gain only an eighth](changing-speeds.md). The product can only [leave the log](sliding-cuts.md). |
| Cotangents cost 4.8 bytes an element | [Tried](wire.md): more pasts, fitted weights, runs along the border and cells across it. The packer went from 5.1 to 4.9, and the best estimate was 4.3. |
| The tunnels take a core's time for each byte | Only fewer bytes can help. Other programs, which include the tunnel, take [2% of the cores](where-the-time-goes.md#with-sliding-cuts). |
| Rate machines by the last job, and leave the worst out | [Built](how-many-machines.md). |
| Rate them by stolen time before the first step | [Tried](robbed-machines.md#the-critical-path). Two seconds of spinning did not foretell who would be robbed. |

## The budget and the disk, from outside

Three nodes with addresses of their own ran the coastal gradient on 12 ranks, while a script read their workers' peak resident memory and the blocks of their unnamed files. These are sums over the three, in MiB.

| Columns, steps | Budget | Resident | `--disk` | On disk | Snapshots on disk | Repeats from the log |
|---|---|---|---|---|---|---|
| 256 x 256, 700 | 672 | 579 | 360 | 37 | no | 95% |
| 256 x 256, 2,000 | 480 | 430 | 1,320 | 610 | yes | 99% |
| The same | 480 | 477 | 432 | 301 | yes | 84% |
| 128 x 128, 1,000 | 108 | 147 | 168 | 110 | no | 19% |
| 128 x 128, 600 | 96 | 153 | 36 | 30 | yes | 34% |
| 96 x 96, 3,000 | 120 | 131 | 144 | 109 | no | 60% |

Both hold. The workers passed the budget by at most 19 MiB each, where the manual allows 34 and the program. No machine was lost in those runs. `tests/test_block_budgets.py` keeps the fifth row.
It also showed that `plan` gave all the ranks' room on disk as one rank's, which is mended.
