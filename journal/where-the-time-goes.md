# Where the time goes

## The questions for real machines

1. **Before the new engine.** Threads of 0.4.0 wait for two thirds of the main job on 32 machines, by their own count. What do the cores do meanwhile, how much goes to the network and the disk, and
   is there a long tail? One machine cannot say, since the tunnels' cost and the hosts' stolen time are the unknowns. The main job's size is 32 machines of 8 cores, so that is the smallest cluster that answers it.
2. **With lanes.** Four blocks on one machine gained a fifth from lanes, but a relay has no long tail and those machines were alike. How much of the idle time is left on real ones, and do the moves
   after slow machines still undo the gain? The answer orders the next work, so it needs the same 32 machines as the first.
3. **The first pass.** It gained nothing from lanes. Is that the four fused steps, the bisected boxes, the queue's window or the lanes' grain? A relay on one machine has favoured four steps, and has no long tail. Only 32
   machines have boxes with neighbours on all sides and the real delays, so a scratch build runs eight variants of a short forward run there in turn.
4. **The critical path.** Is the wait in lanes, in queues or on the wire, and does the prototype wait less on the same 32 machines?
5. **Sliding cuts.** The path lies on [robbed machines](robbed-machines.md). How much of the wait goes if those get no cells, and what is on the path then? Robberies cannot be ordered, so this too needs the 32.
6. **The verdict.** What does the whole job take with the product's defaults, three times and beside 0.4.0, and what does a destroyed machine add? Both aims are stated for 32 machines.
7. **Shares in reverse.** The mean machine idles for a quarter of the reverse pass, and the busiest for a tenth. Is that because speeds change, or because a box costs otherwise in reverse than in the first pass?
   Every block's time in every round will tell. Only 32 machines have both those boxes and the hosts' real changes.
8. **Less work, and cheap losses.** What do quicker kernels and narrower margins gain there, what do copies of snapshots cost on real links, and what does a destroyed machine then add in each pass?
9. **Robbed cores.** Does a host rob all of a machine's cores alike, or a few of them for a while? Do the others lose less if some halt? A block could then rest its robbed cores, and keep its cells.
   About one machine in six is robbed at a time, so 24 that only spin for a minute should show it.
10. **The verdict again.** What does the whole job now take, three times and beside 0.4.0? What do the copies of snapshots cost, and what does a machine that is really destroyed add, with a spare and with none?
11. **Are more machines ever slower?** What does a shortened job take on 8, 16, 32 and 64, and is the planner's own choice within a tenth of the best? Does the reverse pass keep to five plain forward runs there,
    what does a page cache that cannot hold the log cost, and has the work since the sixth question made an unbroken job any quicker? Links and hosts decide all of these, so one machine cannot. The 32 further
    machines are added only for the last two runs.
12. **The balancer's constants.** Do other settings of today's rules shorten the wait? The replay ranks them first, but its speeds change more slowly than those of real hosts, so the best few run in turn on 32.
13. **The release.** What does the whole job take with the last engine, three times and beside 0.4.0, and what do a loss and a notice add?

## 0.4.0 on 32 machines

The whole main job ran once on 32 virtual machines of 8 cores (AMD family 25), whose traffic goes through tunnels. `bench/machines/follow.py` followed it, and `bench/machines/sampler.py` sampled every core 49 times a
second. Its misfit was 23250114.87160188, and its checksum began with 824afb53.

| The wait | The floor | Over the floor | With equal shares and a free network |
|---|---|---|---|
| **403 s** | 66 s | **6.1** | 194 s |

The *floor* is the limit for these kernels. Each machine first ran a 32nd of the grid by itself (181 x 181 x 16 cells, 4,000 steps), and the floor is the whole job's time at the sum of those speeds. The machines
took from 7.5 to 38.9 s, with a median of 13.4. A first round, with cold caches, gave a floor of 71 s. Kernels at the processors' peak would need about a third of that, by the count of their operations.

| Phase | Half had ended, s | 90% | All | The long tail |
|---|---|---|---|---|
| Start, with compiling | 4.8 | 4.9 | 4.9 | none |
| First pass | 94.2 | 94.2 | 94.3 | 0.1 |
| Reverse pass | 402.0 | 402.1 | 402.1 | none |
| Saving, on one machine | | | 402.7 | |

Those are the 31 machines that had cells in both passes. The next table gives percentages of the cores' time up to the 90%, for the mean machine and for the busiest.

| | First pass, mean | Busiest | Reverse, mean | Busiest |
|---|---|---|---|---|
| Computing: kernels | 16.9 | 25.5 | 22.1 | 32.8 |
| Computing: the engine's copies and checksums, and fresh memory | 4.7 | 7.7 | 6.6 | 9.9 |
| Sending: packing, TLS and the system's network | 4.1 | 7.8 | 2.7 | 4.5 |
| Other programs, which include the tunnel | 1.5 | 3.3 | 1.3 | 2.1 |
| Disk: the log and checkpoints | 2.6 | 4.4 | 0.4 | 0.6 |
| Waiting: spinning and waking | 1.4 | 3.9 | 1.2 | 2.4 |
| **Waiting: idle** | **68.8** | **47.4** | **65.8** | **47.7** |
| Stolen by the host, which overlaps the rows above | 8.3 | 27.9 | 6.9 | 16.5 |
| Sent, in MB/s | 21 | 28 | 18 | 21 |

**The machines mostly waited, and for each other.** Even the busiest was idle for half of its time, the machines sent about 20 MB/s where others of their kind have managed 75 to 246, and the disk took little. The sampler cannot tell a wait for a
halo from one for a sum. There is no tail, since all machines move in step: the last ones are last only because they wait for others, and the slow ones set everybody's pace all along. The two busiest in reverse
were among the three slowest alone.

The job also moved four times, to follow the machines' speeds. Each move took 2 s and lost the snapshots and the log, so it repeated 34,959 steps, of which the last attempt read 2,261 from its log. A reversed step took
15.7, 13.8, 14.7 and 14.7 ms in the four attempts that had any, so the moves gained next to nothing.

So coordination comes first, which is [lanes](lanes.md). The cores' own work, at a third of 403 s, is twice the floor, so margins and repeats come next, and then the kernels.

## With lanes, on 32 other machines

This is commit 6643f5f6, with lanes, two chains, sums that nobody waits for, the new packer and the first faster kernels. Its cuts do not slide yet. These machines were slower, and some lacked AVX-512,
so compare only the ratios with the run above. The whole job ran once, and was within 3e-12 of the known answer.

| The wait | The floor with its own kernels | Over that floor | The floor with those of 0.4.0 | Over that floor, which was 6.1 |
|---|---|---|---|---|
| **316 s** | 83 s | **3.8** | 97 s | 3.3 |

The floor of 0.4.0 was taken first and once, with cold caches, which cost the other build 7%. The machines alone took from 14.2 to 27.3 s, with a median of 16.5, so they were also more alike than the first set.

| Phase | Half had ended, s | 90% | All |
|---|---|---|---|
| Start, with compiling | 6.2 | 6.3 | 6.4 |
| First pass | 95.9 | 96.0 | 96.0 |
| Reverse pass | 315.3 | 315.4 | 315.4 |
| Saving | | | 316.3 |

| Percent of the cores' time | First pass, mean | Busiest | Reverse, mean | Busiest |
|---|---|---|---|---|
| Computing: kernels | 17.2 | 23.8 | 24.9 | 29.3 |
| Computing: the engine, and fresh memory | 5.8 | 9.5 | 8.1 | 10.5 |
| Sending | 5.6 | 9.3 | 5.4 | 7.3 |
| Other programs | 1.8 | 3.8 | 1.8 | 2.2 |
| Disk | 2.8 | 4.3 | 0.8 | 1.2 |
| Waiting: spinning and waking | 1.8 | 4.4 | 1.8 | 2.3 |
| **Waiting: idle** | **65.0** | **44.9** | **57.1** | **47.1** |
| Stolen, which overlaps the rows above | 3.9 | 31.9 | 2.4 | 0.2 |
| Sent, in MB/s | 20 | 20 | 29 | 40 |

The fair comparison is a job of 2,400 steps, which both builds ran in turn on these machines. None of those runs moved, and each build had one checksum. The new one gave cells to 31 machines.

| Seconds | 0.4.0 | Lanes | Ratio of medians |
|---|---|---|---|
| First pass | 8.0, 8.2, 9.9 | 7.9, 7.8, 8.1 | 1.04 |
| Reverse pass | 23.2, 18.8, 23.5 | 13.5, 14.5, 14.6 | 1.60 |
| The whole wait | 36.4, 28.6, 35.7 | 25.1, 24.1, 24.7 | 1.45 |

A plain forward run of it, which keeps no log, took 8.0 and 6.3 s on 31 machines, 8.0 s on 16 and 10.7 s on 8. Its threads waited for 56 to 66%, 39% and 20% of their time.

What stands in the way, in order:

1. **The first pass has gained nothing.** A step takes 3.3 ms where a machine alone needs 0.9, and about as long with no log. The cores are idle and the links carry little, so it waits for crossings. The prototype took
   1.5 to 2.2 ms. It had one step in a lane where we have four, and bands of rows where we bisect. Four fused steps won only behind a relay, whose delays have no long tail, so try one and two here first. We have not
   shown which difference matters.
2. **Moves still lose the log.** The job moved twice. Its reversed steps took 8.9 ms after the first move and 11.2 after the second, where the short job's took 6.0, and it repeated 30,015 steps. On blocks,
   slowness must slide a cut and start no epoch.
3. **The work itself** is two fifths of the cores' time, or 1.6 floors. A quarter of the reverse pass's computing is outside the kernels.

## Variants of the first pass

A scratch build of that commit ran the forward job of 2,400 steps on a third set of 32 machines. **It did not answer the question.** These hosts were so uneven that the planner gave cells to fewer machines with
each job, and two jobs moved, so we gave the machines back after eleven runs. All had one checksum.

| Steps in a lane | Boxes | Also | Seconds, and the machines with cells |
|---|---|---|---|
| 4, as in the product | Bisected | | 8.9 on 29, 9.4 on 25 |
| 2 | Bisected | | 13.1 on 29, 9.7 on 25 |
| 1 | Bisected | | 15.5 on 25, with a move |
| 4 | Five bands | | 15.5 on 26 |
| 2 | Five bands | | 13.4 on 23, with a move |
| 1 | Five bands | | 12.8 on 32, 9.7 on 25 |
| 2 | Five bands | A window of 32 batches, and twice the lanes | 11.3 on 25 |
| 2 | Five bands | The least grain | 9.0 on 30 |

None beat the product's settings, and the threads waited for 52 to 79% of their time in all. So no single one of these settings looks like the cure. The next attempt should record what each stopped lane
waits for, and when each patch is made, sent and received, and should hold the machines' shares fixed. It should also ask whether so many machines were rightly left out.

## With sliding cuts

[Robbed machines](robbed-machines.md) answers the fourth and fifth questions. The sixth was put to commit 5d3a876d on another set, with AVX2. Its hosts were calm, and its machines alike: alone they took 6.7 to 10.0 s
for 2,000 steps, which gives a floor of 74 s. The planner used 31 of them. The balancer's charge for leaving the log was changed afterwards, but these runs read 98% of their repeats from it.

| In order | Wait, s | First pass + reverse | Repeats | Over the floor |
|---|---|---|---|---|
| This commit | 150 | 45 + 100 | 19,758 | 2.0 |
| 0.4.0, with compiling and one move | 242 | 49 + 186 | 33,462 | 3.3 |
| This commit | 138 | 39 + 96 | 19,758 | 1.9 |
| This commit | 147 | 54 + 89 | 19,758 | 2.0 |

**That is 1.6 times as fast, where the aim is 3.5.** On hosts as calm as these, 3.5 lies below the floor, so only quicker kernels can reach it. On the busy ones, a shorter job gained 2.3 to 2.8. A plain forward run took
53 s with 57% of waiting, which is no quicker than a first pass, and we have not found why. Between 3 and 5 s went outside the sweeps. The sampler followed a job of 7,200 steps on 30 machines, which took 52 s.

| Percent of the cores' time | First pass, mean | Busiest | Reverse, mean | Busiest |
|---|---|---|---|---|
| Computing: kernels | 36.9 | 45.7 | 50.3 | 63.5 |
| Computing: the engine, and fresh memory | 12.9 | 13.8 | 12.1 | 15.3 |
| Sending, with packing | 10.0 | 9.3 | 6.0 | 5.9 |
| Other programs | 2.0 | 1.4 | 1.8 | 1.9 |
| Disk | 4.5 | 4.4 | 1.1 | 1.0 |
| Waiting: spinning and waking | 2.2 | 2.2 | 2.5 | 2.8 |
| **Waiting: idle** | **31.5** | **23.3** | **26.3** | **9.5** |
| Stolen, which overlaps the rows above | 1.4 | 2.2 | 2.4 | 3.4 |
| Sent, in MB/s | 52 | 50 | 38 | 30 |

So the bottleneck has moved from waiting to work. What is left, in order:

1. **The work is 1.4 floors.** Repeats and the first pass compute a mean margin of 16 cells round a box of about 170, and every second state is made twice. The log's ring could be narrower than the first pass's halo.
2. **In reverse the busiest machines set the pace,** and the mean one idles for a quarter of the time. Shares are set by the first pass, in which borders weigh more.
3. **A loss in reverse added about 33 s** to its own run's pace, with a spare at hand. The job stood still for 9 s, and its steps then took 6.8 ms in place of 4.6. So [early sweeps](survivors.md) no longer hide.
4. **The first pass** still idles for a third of its time.

## With cheap losses

[Speeds that change](changing-speeds.md) answers the seventh and ninth questions, and [a block beyond a lone box](beyond-a-lone-box.md) a part of the eighth. These are all the whole runs since then. Each row had another set
of machines, so compare only the last column, and that roughly.

| Build | Hosts | Wait, s | First pass + reverse | Floor | Over it |
|---|---|---|---|---|---|
| As above, with fixed cuts | Zen 5, a few robbed | about 115 | 33 + 79 | 46 | 2.5 |
| That, in the trial of resting cores | AVX2 | about 180, 172 | 61 + 116, 66 + 103 | | |
| With copies of snapshots, recycled pages and the new packer | AVX-512, uneven | 157 | 49 + 103 | 64 | 2.4 |
| With quicker stages, and lags believed | AVX2, five robbed | 173 | 49 + 120 | 68 | 2.6 |
| **Commit 2304d01a** | AVX-512, uneven | **144, 158, 138** | 44 + 95, 48 + 105, 43 + 92 | 60 | 2.4 |
| 0.4.0, after the first of those | The same | 386 | 111 + 269 | | 6.4 |

**That is 2.7 times as fast as 0.4.0, where the aim is 3.5.** But 0.4.0 suffers more from busy hosts, and the last verdict was taken on calm ones. **The build of that verdict was not run beside this one, so we have not shown
that an unbroken job has become any quicker.** The stages gained about a tenth, and the copies of snapshots cost as much. Jobs of 7,200 steps took 54.7 s with them, then 52.1 and 49.4 s without, and 57.6 s with them again.
Their first passes took 15.7, 13.8, 14.9 and 16.1 s. The last had left the log for half of its repeats.

| Where the wait goes, in ms a step | First pass | Reverse |
|---|---|---|
| A 31st of the grid on the mean machine, alone | 0.8 | 2.5 to 2.7 |
| The mean machine's work, with margins, borders, the log and copies | 1.2 to 1.3 | 3.0 to 3.7 |
| The busiest machine's work | 1.6 to 1.9 | 4.3 to 6.3 |
| The wait | 2.1 to 2.4 | 4.5 to 6.5 |

Those are of the third and fourth rows' runs. **The reverse pass waits for its busiest machine, which works 1.5 to 1.7 times as long as the mean one.** It retraces cuts that suited other speeds, and that left out machines
which are no longer robbed. Even shares could take up to a third off that pass, which is the largest gain that is left. The first pass waits for the wire's tail.

| A loss | Added at once, s | A reversed step before and after, ms |
|---|---|---|
| Cut off in the first pass, with a spare | 6.3 | |
| Cut off in reverse, twice | 5.5, 6 | 5.2 and 6.0; 7.3 and 7.0 |
| SIGTERM in reverse | 3 | 6.0 and 7.3 |
| Destroyed in reverse, at 2304d01a | 3.2 | 4.1 and 5.0 |
| Destroyed later in that run, with no spare | 8.3 | 5.0 and 6.7 |

The first four were in one run of the third row's build, which took 191 s. The run with two destroyed machines took 151 s. Both had their unbroken checksums. The paces are means of whole epochs. Each epoch began at about the last one's pace if
it had a spare. The first run slowed where a robbed machine made it leave the log. Why the second slowed was not traced, so a loss may cost more than these figures say.

## The release

**The eleventh question** was put to eca7a79a, with 7,200 steps, on machines with AVX-512. Their floor for that job was 22 s. The jobs ran in this order, and had one checksum.

| Machines up | Used | Wait, s | First pass + reverse |
|---|---|---|---|
| 32 | 31, by its own choice, cold and unrated | 63.8 | 18.1 + 39.7 |
| 32 | 16 | 70.4 | 20.2 + 47.7 |
| 32 | 32 | 54.8 | 18.1 + 34.5 |
| 32 | 8 | 101.0 | 28.7 + 69.5 |
| 32 | 31, by its own choice | 50.7 | 16.2 + 32.2 |
| 32 | 31, a plain forward run, twice | 14.4, 11.7 | 12.7, 10.4 |
| 32 | 31, with the page cache synced and emptied every second | 50.5 | 16.1 + 32.2 |
| 64 | 59, by its own choice | 52.5 | 15.3 + 34.5 |
| 64 | 31 | 41.3 | 12.7 + 26.9 |
| 64 | 59, by its own choice | 60.5 | 20.4 + 38.0 |
| 64 | 63 | 58.3 | 16.8 + 39.5 |

**More machines were slower,** which led to a new [choice of how many](how-many-machines.md). The reverse pass is well within five forward runs. The log does not need the page cache, though the hosts' own
caches may have served it. The build of the sixth question was carried along, but the time ran out before it ran, so **it is still not shown that an unbroken job has become quicker since then.**

**The twelfth** is answered in [tuning between machines](tuning-between-machines.md): no other constant clearly won.

**The thirteenth** was put to fbf1ed38, on the busiest hosts so far. One machine missed the first run, since it had not finished its floor in time. That floor was 66 s.

| In order | Machines | Wait, s | First pass + reverse | Repeats read from the log |
|---|---|---|---|---|
| This build, cold | 26 | 186 | 49 + 131 | 24% |
| 0.4.0, cold, with two moves | 31, then 29 | 467 | 112 + 341 | 81% |
| This build, cold | 27 | 183 | 50 + 125 | 76% |
| This build | 27 | 182 | 57 + 122 | 99% |
| This build, cold, held to 29, with three losses | 29 | 180 | 46 + 115 | 33% |

**That is 2.5 times as fast as 0.4.0, where the aim is 3.5, and 2.8 floors.** All had the checksum 5e51582a, which on one machine is within 9.1e-13 of the known answer. The new rule took four or five machines fewer than the old one would
have. The run on 29 was the quickest in spite of its losses, so **that rule may cost the whole job something,** but the weather changes as much.

The losses added 3.4 s (destroyed in the first pass), 5.3 s (destroyed in reverse) and 2.2 s (SIGTERM in reverse), counted until the job passed its furthest step. A reversed step took 5.5, 5.9 and 6.2 ms in the three epochs that had any.

Each machine also ran its block of 181 x 181 columns alone, twice with each build in turn. In the median, this build's first pass took 1.55 s against 1.47, and its reverse pass 4.7 s against 5.6.
**So with AVX-512 the kernels gain nothing forward, and about 1.2 in reverse.** One Zen 4 with 32 cores agreed, in one turn of 7,200 steps: 33.9 + 108.5 s against 35.5 + 129.4. It ran the whole job at eca7a79a in 454 s (105 + 330),
partly beside the copying of files, and a plain forward run in 91 s.

What is left is as before. The mean machine's work is about 1.4 floors, the busiest works 1.4 times as long as that on calm hosts, and a robbed machine holds all the others up.
