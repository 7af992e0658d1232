# A thousand real machines

## The question

Every target had been tried with 1,000 nodes as processes of one machine. There they share 30 cores, so a crowd of retries is slowed by its own cost, and no packet is ever late.
Does it all hold when each node has a core and a link of its own, and the leader has only one core, which it shares with a rank? The leader's load and the time-outs both go by the number of nodes,
so no smaller cluster answers that. The scripts were rehearsed on 400 processes, and on 9 real machines.

**No more than 500 machines could be had, so the question is answered only for those.** A leader gets as many heartbeats from 500 as from 1,000, but half the handshakes.

## The machines

They were virtual, in three zones, and each gave its node one thread. 496 had one core, three had two, and one with eight also ran all the clients. The controllers had one core.
Traffic went through tunnels on the machines' own cores, and a first packet to a peer could take seconds. On a busy machine the host kept about a quarter of the core,
and a busy leader's node got about 35% of it. Processors differed. The cluster was held for 30 minutes, which cost 255 core-hours.

A lost machine's processes were all paused at one instant, so its system still took packets. The power cut dropped unsynced writes.

## The answer was no

No answer was wrong, and nothing was lost. But the first build missed the 8 s, and gave up seven sound nodes. The second has the three fixes below, and ran on the same
machines. Each figure is one run of `bench/outages.py`. Both builds logged a few more events than a release does, and had the changes [from the rehearsals](#from-the-rehearsals).

| Scene | First build | Second build |
|---|---|---|
| Forming, until a job is saved | 15.2 s, 1 sound node given up | 15.4 s, though a slip of mine spread the start over 3.5 s, and paused the first leader |
| The leader is lost, with 400 clients | 13.9 s, 1 given up | 8.0 s, of which the election took 4.0 |
| A power cut | 13.0 s | 13.9 s |
| A heat equation on 1,000 ranks, to its first step | 8.2 s; 25 s in a run in which the leader stepped aside | 12.5 s, of which it waited 4 for a paused node; 5.5 s for the next |
| The coastal model, 1024 x 1024 x 16, until its forward sweep | 59 s, 5 given up | 41 s, 1 given up twice |
| A tenth are lost, until the job goes on | not run | 8.9 s |
| The leader's zone is lost | 8.2 s, but it no longer had the leader, and the job had no checkpoint yet | 18.2 s |

After the second power cut all 718 results were fetched, and had the bits of one machine's. The coastal gradient had them on 500 blocks and on 497.

## Three causes

The fixes were made together, since each further try cost 30 core-hours or more. So only the first has a figure of its own.

**Every request cost a round of Raft.** The library calls the followers for each. They were 37 to 52% busy in an idle cluster, and the leader was
full whenever nodes joined. Now requests that come within 25 ms share a round, in a cluster of over 250. A small job makes about a dozen, so that costs it some 0.15 s by reckoning.
With 400 clients, one follower had been 44 to 65% busy, and was now 32 to 52%. Rounds one after another would need no constant, but a round that hangs would hold up all later ones. That was not built.

**A neighbour's hint never lapsed.** One late answer to a neighbour left a node 3 s to get a heartbeat to the leader, and a full leader could not take it in. Now a hint
lapses after 1.5 s unless it is repeated. A busy leader thus notices a loss later, where it used to invent one.

**An input's holders drowned their own heartbeats.** The coastal model has seven fields of four chunks, so about 200 machines want each chunk. One holder had sent 1.7 GB, to hundreds at once, and
readers asked one more node every 2 s. Now a node sends six large replies at a time, and the caller says when one has arrived. A limit on the sender's writes alone would
not do, since the system takes 4 MB for each socket. Readers use all five holders, and double their patience each time.

## From the rehearsals

- 400 clients took over half of a one-core leader among 9 machines. A large cluster now holds their polls as much longer as it does heartbeats. That was not measured alone.
- A zone's last nodes were given up in waves, 7, 8, 11 and 12 s after the loss, among 400 processes. One in 27 had gone with all its watchers. A node now watches one more for each that it misses.
  On the real machines, a zone's 167 were then given up within 4 s of one another.

## What is left

[A second run](#the-second-question) took up the workers' priority, the chunks and the save.

- **One core is too little for the leader.** It was still full under a wide job, four streams of small ones and a listing of the machines each second. After the zone's loss the
  new leader lived 1.8 s of ticks in 7.8 s, which is why that took 18 s. What held it up was not found.
- A follower is still a third busy. The guess is the line that each node opens to each controller every 10 s, to see its process end.
- The node that the second build gave up was a slow machine: it was 20% busy when idle, where another was 2%. Its core was full, and its neighbours missed it too. Workers have the same priority as their node.
- **A chunk is too coarse for a wide job.** A block needs 1/500 of each field, and fetches at least a quarter. The holders would have to cut out the rows. The coastal job also took 19 s to be accepted, since a controller's one core
  plans it first.
- The coastal job took 27 to 37 s to save. The merger took every block to send whole gradients, though only the first has any. By reckoning that made some 370 batches, each a call to all machines. Only the first is counted now, which has not been timed.
- Every heat job moved its ranks once, to the faster machines, which cost it about 3 s.

## The second question

Blocks now fetch only their own rows, workers run below their node, and a controller has another node compile. Does a cluster of 1,000 real machines then start the coastal job
in time, give up no sound node, and outlive its leader and a zone? Processes of one machine cannot say, since they have no slow link and no core of their own.
If that size cannot be had, a narrower question is left: does fetching less shorten the start on real links? On loopback it changed the bytes, but not the time.

**A thousand were refused again.** The narrower question takes 252 machines, since a controller has another node compile only in a cluster of over 250.

The 252 had one core each, in three zones, and one of them also ran the clients. Each column is one run of `bench/outages.py watch`, with the coastal model of 1024 x 1024 x 16 for 1,000 steps.
Each began with empty stores, so it includes the upload and `rustc`. The later build ran second, so the compiler's files may have been in memory for it.

| | Before (1eccd904) | After (0307e5b3) |
|---|---|---|
| Accepted | 8.6 s | 5.8 s |
| From there until the workers begin | 15.2 s | 8.5 s |
| **First step, against a target of 10 s** | 26.6 s | **15.8 s** |
| Saving | 2.5 s | 2.0 s |
| Saved, with one move away from slow machines | 108 s | 93 s |
| A small job's median wait, and its longest | 0.48 s, 3.4 s | 0.59 s, 1.8 s |
| Results with the bits of one machine's | 525 of 525 | 396 of 396 |
| Nodes seen down | 0 | 0 |

| Change | Its own figure |
|---|---|
| A block's machine fetches only the rows that it holds. Holders check a chunk, and send sections of 16 KiB. | Among 32 processes, the nodes wrote 0.68 GB to sockets and files as the job started, where they had written 3.62. That took them 3.5 s of processor time in place of 11.5. |
| A program and small inputs travel once to each branch of the lead's tree, and not once for each seat. | None. It acts only from 34 seats. |
| A controller has another node compile. | The time to acceptance above, which the next change may share. |
| Workers run five levels of niceness below their node, unless it listens on loopback. | None, since neither build lost a node. |

The guess above, that a block fetched a quarter of each field, was wrong. It fetched every input whole, since all blocks share one program. The change has a cost: a block that moves must now fetch its new rows.
Cutting out columns too would save more bytes, but needs a range for each row, and was not built. A new program still takes over 5 s of processor time to differentiate, plan and build, which one core cannot shorten.

**No leader or zone was lost in this run**, and no job was timed with its program already compiled. The cluster cost 170 core-hours, of which the two runs took 18. About 10 went on
commands that failed because the build had not been copied, and 123 on half an hour in which the cluster was left idle.

## The third question

Blocks now gain from real machines up to about 32, where they once lost. Does a job of 4,096 ranks on 2048 x 2048 x 16 cells start, outlive the loss of a tenth of its machines, and save, on 1,000 machines of one core?
It is a question of robustness, and not of speed. Nodes as processes cannot answer it: 300 of them saved 64 steps of that job, but so starved each other that three links were given up. The job has 1,000 steps, and runs once.

**A thousand were refused again, so the answer is for 500: yes.** Three controllers had four cores and ran no ranks, and the job took the other 497. The build was eca7a79a with the new
[choice of machines](how-many-machines.md), and with scratch variants that were off. The job ran twice, since the first ended before the loss could be ordered.

| Seconds from submission | Unbroken, from an empty store | With 50 machines destroyed |
|---|---|---|
| Accepted | 11.2 | 3.2 |
| The first pass begins | 18.3 | 5.4 |
| The last step before the loss, and the first after it | | 18.8 and 26.0 |
| The reverse pass begins | 32.6 | 31.3 |
| Saved | 70.0 | 76.5 |
| A step forward and in reverse, ms | 12 and 29 | 15 and 38 |
| Repeats | 955 | 1,497 |

The lost machines were five runs of ten. One recovery took them all, from a checkpoint 96 steps back, and exactly those 50 were down at the end. Both runs had one checksum, which began with 691718f5.
It was not compared with a run on one machine. The cluster cost about 90 core-hours.
