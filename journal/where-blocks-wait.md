# Where blocks wait

## The problem

On real machines [blocks were slower](several-blocks.md) than release 01e2a2c, and their threads waited for over half of the time. A relay has neither those machines' tunnels nor their uneven hosts,
so the question for them was where the threads wait, and then whether each remedy pays.

## How we knew

A trial build logged every task, message and sweep, and the critical path was walked back from the last task. The job was 544 x 544 x 16 cells for 4,000 steps, with 144 ranks of 64 MiB, on nine machines of 8 cores.
Each so had a 32nd of the main grid. Idle, they traded 32 bytes with four neighbours in 1.9 ms, and 1 MB in 5.2 ms. Every run below had one checksum.

| Seconds on the critical path, at 5e1a7e22 | Crossing | Packing, copying and keeping | Tiles | Waking | Rounds |
|---|---|---|---|---|---|
| The first pass | 2.6 | 1.8 | 2.5 | 0.3 | 0.0 |
| 2,834 repeats from kept halos | | 0.4 | 3.2 | 0.2 | 0.0 |
| 3,571 repeats that used the network | 3.7 | 0.8 | 2.1 | 0.4 | 0.0 |
| The adjoint | 4.5 | 1.3 | 7.4 | 0.6 | 0.2 |

I had suspected the gauges' rounds and the checkpoints. Rounds cost almost nothing, and a run without checkpoints was no quicker. A message took 3.5 to 4.5 ms on average. One machine had half of the path's work, with some tiles three times as slow as usual.

Repeats used the network for three reasons:

- Keeping was given up, since threads that queued for one file counted their waits as the disk's time.
- A snapshot in the middle of a sweep had no kept halo, and a short sweep asked for a shallower one than had been kept. With a sound disk those were 989 steps, and took 4.8 s.
- The runtime took one step of the next stretch before it reversed the states that were ready. That left each stretch to start from a state with no halo.

## What was tried

Seconds in the first pass + the reverse pass, in the order of each row's runs. Hosts were busy, and like runs differ by a tenth or more.

| Zen 5 | |
|---|---|
| Release 01e2a2c | 6.8 + 16.9 |
| 5e1a7e22, as a first job | 7.0 + 19.8 |
| All repeats offline, halos kept behind the tiles, borders counted as work, and a rim | 7.6 + 20.0 as the machines' very first job, then 5.3 + 15.7 |
| **The same with no rim** | 5.4 + 15.3 |
| With the rim, patches of 96 cells, one tile a thread in repeats, and 4 ms of spinning | 6.0 + 17.7 |

One host then slowed down badly. The next seven jobs each left it in their first pass, and took 37 to 45 s, where the release took 27. They show nothing of the variants that they were for.

| Other machines, with AVX2, two of them robbed of over a tenth of their time | |
|---|---|
| Release 01e2a2c | 10.7 + 29.2, 9.3 + 26.9, 9.5 + 32.8 |
| **No rim** | 19.8 + 54.2 as a first job that moved twice, then 11.6 + 26.4, 7.9 + 26.3, 9.5 + 25.6 |
| A rim, and 16 tiles inside it in place of 8 | 10.0 + 27.7, 7.6 + 21.1 |
| No rim, and seven reversed steps in a sweep in place of four | 8.9 + 23.1, 8.5 + 24.3 |

The traces give each change's own part, though from different machines. Offline repeats took their 6,400 steps from 10.7 and 9.3 s to 3.6. Writing behind took the first pass's patches on the critical path from 1.8 and 2.6 s to 0.7.

**Counting a cell of border as 16 cells of work was taken out too** (7a27922c), though every new run above had it. It was never timed by itself. In the simulation, whose blocks are tiny, its error passed for a difference
in speed, and a job on like machines moved three times.

**The rim lost** (3a5d3acf). Thin tiles along the borders ran first, so that their cells crossed while the interior was computed. It cut the adjoint's crossings on the path from 3.8 s to 2.4. But it added about a tenth to the work, and the
interior's eight long tiles then set the pace, since each sweep waits for the slowest. With sixteen it had both the best run and one of the worst, so quiet machines might yet favour it.

## What is left

Blocks are about 1.15 times as fast as the release on these machines, where the aim is 2.5. Threads wait for 35 to 40% of the time, where the aim is 15.

- With no waiting at all the gain would be about 1.9. A block of this size does 1.5 to 1.7 times the work of a 32nd of one block, in margins, halos and more repeats.
- Longer reversed sweeps won twice, by 8% of that pass. The memory account would have to count their states.
- Repeats could run while the adjoint's halos cross, as on plain ranks. They are a sixth of the wait, and only the stored ones have room to. Not built.
- A move costs blocks far more than plain ranks, since it loses the kept halos as well as the snapshots.
