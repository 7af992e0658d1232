# A job's cost is in its kinds of rank

## The problem

The coastal model on 4,096 ranks (4096 x 2048 x 16) was compiled rank by rank. The aim was to trace and plan it
in 6 s and 1.5 GiB, with a program of 10 MB. Times here are processor seconds on a machine with a load average of
80 to 240, so they are high, and differ by a third between runs. `bench/ranks.py` repeats the measurement.

| | Before (afadcd6) | With classes |
|---|---|---|
| The program | 110 MB | 4.2 MB, or 16 MB before it is deflated |
| `ebbtide plan`, with 470 MB of inputs read | 109 s, 8.1 GiB | 20 s, 1.4 GiB |
| The lead's worker, the first time | the same, without the inputs | 22 s, 1.0 GiB |
| The lead's worker, for each later epoch or job on other machines | all of it again | 0.26 s, or 0.05 s if the deal stands |
| Tracing, from Python | 22 s, 3.7 GiB | 26 s, 2.8 GiB |
| One `alltoall` on 512 ranks | 58 MB, 7.4 s to trace | 1.5 kB, 0.07 s; on 4,096, 7.8 kB and 0.7 s |

**The bytes and the lead's memory are within the aim. The seconds are not, nor is the memory to trace.** Other work on
the tracer and the tiles landed between the two columns, so the times to trace show no more than that nothing was gained.

A job of 4,096 ranks on 512 x 256 x 2 cells ran from one saved program on both builds, and gave the same checksum.

## What may differ within a class

We masked parts of each rank's text, and counted what was left of the 4,096.

| Left out | Classes |
|---|---|
| Selections and messages | 4,096 |
| And single integers, which are mostly peers | 572 |
| And all constants | 487 |
| And extents | 70 |
| And every digit | 45 |

The plan had been to take extents out too. But `arrange`, `windows`, the emitter and the kernels' cutter all choose by extents
and constants, and their choices set the order of a gradient's sums and every peak of memory. Sharing across extents needs each pass
to record what it asked about them. Compiling two ranks and interpolating would only guess. Neither was built.

So a class hides only what no pass reads. A rank's program is exactly its class with other names for peers, a shifted view of each
global array, and other words in its checks. The passes did not change, but for two that look across ranks. The count of messages
left over weighs each class. `bundle` pairs real ranks, and splits a class whose ranks have different neighbours.

A new operation for a peer would be cleaner than a reserved number. But five analyses ask whether a peer is a constant, and each
would have needed a case. A program that holds such a number itself keeps its peers in its class, and the verifier refuses a class
that computes with one. Peers no longer merge with equal tags, so a rank has a few more constants, which its account counts.

## Where the rest goes

- **Compiling, 22 s.** 43% is the search for the schedules of five large kernels, which does not grow with the ranks.
  The rest is 507 classes at about 24 ms. The tiles that follow the coast make most of them, and 181 have the longer kernels of a rank with gauges.
  Both parts use all the cores that there are.
- **Tracing, 26 s.** The model is any Python, so it must be called for each rank: 28%. Cutting the coast takes 15%, once.
  The check of the misfit takes about a quarter, and names every cell by its place, so two ranks are never alike to it.
  Grouping takes 17%, and needs each rank's wider neighbourhood. Of the memory, 0.6 GiB is inputs, 0.8 the traces, and 1.1 that check.
  It took 2.2 until equal lists of labels were shared. `ebbtide trace` peaks at 3.6 GiB, since it then copies the inputs.

The first step within 5 s of submission was not measured, as that needs real machines. It is out of reach for a program's first job with a
lead of one core. For later jobs the client takes 1 s to read the program, forecast and encode it, and the lead 0.3 s to plan.

## One stored job

A prepared job used to hold its placement. It was kept in memory while the machines' memory stayed within a tenth, and on disk
within an eighth. Now the costly part has no machine in it, so its key is exact, and it lies in the store beside its program.
Every epoch plans its schedule afresh from a summary of 3 MB. That costs a warm job one more process and two reads of the store.

A node still remembers which ranks went where, since ranks that move lose their kept payloads. That deal stands if it fits.

**Only the lead pulls the job.** The classes take 18 MB deflated, and 1,024 machines need 63 MB of them in all, which the lead hands
out with the kernels. Pulling from 2 MiB chunks would have moved over 2 GB, and the commonest class would have had only three holders.
A blob for each class would take 500 synced writes. These were worked out, not built. A lead that holds everything also cannot
be stopped by a full disk or a lost chunk.

The entries count against no quota, and go with their program. So an embedded store forgets them after an hour of its own running time.

## `alltoall`

It is now two loops, so all ranks are alike and tracing is linear. With rows of 16 numbers on 64 ranks its first pass took as long as before
and its reverse about three times as long, in one run. With rows of 1,024 there was no clear difference. `ialltoall` and `alltoallv` are still
written out, since they have a request or a count for each rank. Their peers stay in the class, so equal counts give a small program,
but the time to trace them grows with the square of the ranks.
