# Where the time goes

## The questions for real machines

1. **Before the new engine.** Threads of 0.4.0 wait for two thirds of the main job on 32 machines, by their own count. What do the cores do meanwhile, how much goes to the network and the disk, and
   is there a long tail? One machine cannot say, since the tunnels' cost and the hosts' stolen time are the unknowns. The main job's size is 32 machines of 8 cores, so that is the smallest cluster that answers it.
2. **With lanes.** Four blocks on one machine gained a fifth from lanes, but a relay has no long tail and those machines were alike. How much of the idle time is left on real ones, and do the moves
   after slow machines still undo the gain? The answer orders the next work, so it needs the same 32 machines as the first.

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
