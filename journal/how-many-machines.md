# How many machines

## The problem

More machines must never be slower, and a job's own choice must be within a tenth of the best. With 64 real machines up, the main job of 7,200 steps chose 59, and took 52.5 and 60.5 s. Held to 31, it took 41.3.

## What the statuses showed

These are all ten jobs of that sitting, at commit eca7a79a, in seconds of both sweeps. A machine's speed is its share over its time computing in reverse, where the median machine has 1.

| Machines | Sweeps | The mean machine computed | The busiest | The wait beyond that | Slowest speeds | Sum of speed to the power -4 |
|---|---|---|---|---|---|---|
| 8 | 98 | 80 | 89 | 9.5 | 0.82, 0.85 | 10 |
| 16 | 68 | 48 | 61 | 7 | 0.74, 0.80 | 24 |
| **The best 31 of 64** | **39** | 28 | 33 | **7** | 0.75, 0.78 | 44 |
| 31 of 32 | 48 | 30 | 35 | 13 | 0.54, 0.72 | 50 |
| 32 | 52 | 29 | 43 | 10 | 0.59, 0.62 | 55 |
| 31 of 32 | 48 | 30 | 37 | 11 | 0.47, 0.82 | 58 |
| 31 of 32, unrated | 58 | 31 | 39 | 19 | 0.41, 0.78 | 74 |
| 59 | 58 | 20 | 26 | 32 | 0.49, 0.61 | 104 |
| 59 | 50 | 19 | 26 | 24 | 0.39, 0.55 | 150 |
| 63 | 56 | 20 | 24 | 32 | 0.37, 0.44 | 182 |

Speeds above 1 count as 1 in that sum. **The best 31 did about as much work as any 31, and won by having no slow machine.** A machine is mostly slow because it stalls, and a stall holds up all the others,
however small its share. The wait beyond the busiest machine is roughly 0.2 s times the last column.

The forecast had it the other way round. Each doubling added 15% to the network's time, which shorter borders more than paid for. So it expected 59 machines to wait less than 31. A slow machine was simply fewer cores,
which never hurt.

## The options

All were only worked out against that table, at a round trip of 1 ms.

| The stalls | The network's time on 59 over that on 31, which was about 2.3 |
|---|---|
| Add 15% for each doubling, as before | 0.9 |
| Grow with the root of that sum, for crossings and bytes | 1.25 |
| Add an eighth to each crossing for each unit of that sum | 1.9 |
| **Add a quarter** | **2.2** |

The power of 4 was not fitted finely. It makes a machine of half the speed stall as 16 others do, where the table suggests about 20. A cost for each byte's packing and margins would also be true, since the mean machine's work
falls only as the count to the power of 0.7. It changed the choice by a few machines, and was left out.

Slow machines were already taken last. They are now ordered among themselves too, so that the worst are those that stay out. **A job that resumes takes as many machines as it had,** if there are so many. A slow spare would otherwise
make it prefer one fewer, and so lose all its snapshots.

## On real machines

Another set ran the same job with this rule. Half of its 64 machines had no ratings at first.

| In order | Machines | Wait, s |
|---|---|---|
| Its own choice | 40 | 55.2 |
| Its own choice | 49 | 52.2 |
| `--machines 31` | 31 | 53.0 |
| Its own choice | 39 | 54.2 |

Just before, with only 32 up, it had mostly chosen 31, and taken 49 to 52 s unless a machine was robbed. **So its choice was within 6% of the best of those four, but 64 machines gain nothing over 32.** The old rule did not run on
this set, and the 41 s of the best 31 did not come again. So this shows that fewer machines lose nothing, and not that the rule is quicker.

## A job with little work for each crossing

A unit test's job of 1,000 s and 20,000 crossings fell from 25 machines to 6 under this rule, and was given ten times the work. Was that fall right? The coastal model on 181 x 181 columns for 2,000 steps
has about as little work for each crossing, and ran once on each count of 32 real machines.

| Machines | 1 | 2 | 4 | 8 | 16 | Its own choice, which was 2 |
|---|---|---|---|---|---|---|
| Both sweeps, s | 6.5 | 5.7 | 8.7 | 10.8 | 15.9 | 6.0 |

So such a job does best on very few, and the rule chose well. A milder rule, which charged only slow machines' stalls, kept the old test, but no longer held the main job to under 48 of 64 unrated machines.
It was not timed. The old rule did not run on this job.

## What is not known

- Nothing was measured beyond 63 machines. Stalls must overlap in the end, so a sum that grows without limit may give a very large job too few. A program's earlier jobs correct that, and `--machines` overrides it.
- Plain ranks were not timed with this rule.
- All those jobs had about 2,700 crossings, so nothing shows that stalls cost more in a job that has more. A job with 20,000 crossings and 1,000 s of work now gets 6 machines, where it got 25. If stalls go by time alone,
  that makes it about 1.4 times as slow. The test of placement holds that case to fewer than 8, as the small job above suggests.
- A cluster's first job has no ratings, and neither has a machine that stayed out for 15 minutes. Such a job takes the slow machines too.
