# Runs at scale, on earlier commits

Every figure is from one run of the coastal model, with `--fresh` or an empty store.

## Many machines

4096 x 2048 x 16 cells, 25 million parameters, 2,000 steps, 4,096 ranks and 56 MiB a rank, followed by
`bench/machines.py`. Of 100 virtual machines, 96 had one EPYC core and 4 GiB, and their traffic went through
tunnels on that core. The lead had 8 cores and gave the ranks two, and the three controllers had 4 and gave one.
Ten machines were destroyed together, 15 s into the reverse pass.

| | |
|---|---|
| From the first leader to 100 nodes joined | 0.2 s |
| Uploading 470 MB of inputs and a program of 115 MB | 8.9 s |
| From there to the first step | 19 s, or 11 s with the kernels compiled |
| A step on 100 machines: forward, and reverse with its repeats | 27 and 49 ms |
| The same on the 90 that were left | 44 and 84 ms |
| From the loss to the next epoch, and from there to its first step | 4 s and 18 s |
| Until the job was back where it had been | 51 s |
| The whole wait | 289 s |
| The leading controller's process: mean and peak of one core | 6% and 45%, in 363 MiB |
| The lead's node | 7% and 58%, in 1.7 GiB |

That job's bits were not compared with another run's. Those of a smaller one were: 512 x 256 x 2 cells on 1,200
ranks, on 300 nodes of one machine, of which ten were frozen, gave the checksum of a single node. So did 1,000 nodes
of one machine, for 60 steps and with no loss. They joined in 32 s, and the job took 44 s to start.

## Many parameters, and many steps

`bench/large.py`, with six threads and `--disk 0`. The 32-core machine had a load average of 100 to 250, so
times are rough: the first job took 49 s in another run.

| Cells | Steps | Ranks, and MiB for each | Wait, s | Repeated steps | Worker, GiB | Node and client, GiB |
|---|---|---|---|---|---|---|
| 1012 x 1012 x 4 | 1,000 | 51, 64 | 71 | 1,622 | 2.6 | 0.5 |
| 3200 x 3200 x 4 (30.7 million parameters) | 1,000 | 512, 64 | 429 | 1,540 | 25.1 | 2.9 |
| 128 x 128 x 4 | 100,000 | 64, 128 | 982 | 99,551 | 1.4 | 0.2 |
| 128 x 128 x 4 | 1,000,000 | 64, 128 | 5,092 | 1,302,030 | 3.3 | 0.8 |

Each gradient agreed with a central difference to 4e-8 or better. The first three also agreed to 5e-14 with a run on
other ranks under another budget, which was not made for the last.

## Many gradients

`bench/endurance.py` runs a series on three local nodes, with new parameter values each time and `--retention 10s`.
With no retention, the store also grows by three copies of each result. Outside a series, old inputs stay for an hour.

| After | 20 | 60 | 100 | 140 | 200 |
|---|---|---|---|---|---|
| The nodes' memory together, MiB | 101 | 119 | 121 | 124 | 121 |
| Their open files | 95 | 99 | 97 | 97 | 97 |
| The store, MiB | 3.8 | 3.8 | 3.8 | 3.8 | 3.8 |
| The rest of their folders, MiB | 1.8 | 4.3 | 5.5 | 5.6 | 5.7 |
| The client's memory, MiB | 108 | 112 | 113 | 113 | 115 |

In a run of 600 that named no series, on an earlier build, the nodes' memory rose to 260 MiB by the 420th, and stayed there.
