# Matching messages the same way on every run

## The problem

A gradient must have the same bits whatever the timing, yet a model may receive from any source.
Replaying a recorded match makes one run agree with itself, but not with the next run, nor with its
own restart. So the choice has to be a function of the program. The rule is to choose only when
no rank can move without a choice, and then by (step, round, source, sequence). What was left to
decide was how ranks on many machines learn that none can move, without taxing the steps that have
no choice to make.

## Knowing that no rank can move

Each worker counts its blocked ranks in one atomic word, and reports to a tree.

- **Totals of frames sent and received** are the usual count, but reports are taken at different
  moments, so equal totals prove nothing without a second wave. Planted as a bug, one wave of plain
  totals failed two of the random tests.
- **A count for each link** is exact in one wave, but a report would grow with the number of links.
- **Chosen: each link's count times a hash of the link, summed.** It is one word, merges up the
  tree, and is zero only if every link agrees, bar a chance of 2^-64.

The same reports give the low-water mark that bounds running ahead, and say when a checkpoint holds
every message that crossed it. They also find deadlocks, so no error depends on a timeout: a timer
only prompts a report.

The news of a closure travels down the tree, and a message of the new round can beat it by a direct
link. Such a frame is held until the news comes. Without that, the random tests failed.

## What it costs

`tests/messages/cost.rs` counts crossings of the network in a simulation where ranks take no time.
The job has one rank a worker, two dependent exchanges and a lagging sum in each of 100 steps, and
five gatherings on rank 0. The table gives the crossings when rank 0 names its sources, then when it
takes them from any source, and the frames for each worker and step beyond its eight messages.

| Design | 16 workers | 64 | 256 | Extra frames |
|---|---|---|---|---|
| Fan-out 32, a report for every turn | 211, 216 | 217, 232 | 217, 232 | 3.8 to 4.1 |
| The same, and an early report that rides with the sum | 211, 211 | 217, 232 | 217, 232 | 4.8 to 5.0 |
| **Fan-out 8, four reports a window** | 217, 232 | 217, 232 | 223, 253 | 2.5 to 2.7 |

The early report made closing free on a flat tree and did nothing on a deeper one, where a closure
waits for the previous step's sum to go up, come down and be reported. It was dropped.

The narrow tree loses on crossings, and was chosen for the root's sake. On the main job's grid in 8
processes, `perf` put the network thread at 5% of all processor time, or about 30 microseconds a
read, on a loaded machine. A root with 32 children would read or write about 130 times a step, which
by that figure takes longer than the step itself. That is arithmetic: it was not run on a cluster.

## Matching ahead of time: not built

Where peers depend only on rank and step, the planner could apply the rules beforehand. In the table
that saves 3 crossings in 46 at up to 64 workers, or 6% of a first pass that is pure latency, and 12%
at 256. Repeats and reversals close no rounds, so over a gradient's 3.5 sweeps it is about 2%, and
3% at 256. It would take a second interpreter that runs every rank's control flow while planning. It
becomes worth that if the other sweeps stop crossing the network.

## Where the time goes

Forward runs of the coastal model, 512 ranks on 8 threads, by `perf`, while the machine was loaded:

| Job | This crate | TLS | The kernel of the operating system |
|---|---|---|---|
| 1024 x 1024 x 16, one process | 2.5% | | 5.1% |
| The same in 8 processes | 2.6% | 1.6% | 9.8% |
| 256 x 128 x 2, one process | 24% | | 5.1% |

The last has tiles of 128 cells, and comes to roughly 200 ns a message. In 8 processes a worker writes
56 times a step, because each rank writes its own messages as it blocks. Holding writes back would
save perhaps half of those and add delay to every exchange; it was not tried.

## Messages that cross a snapshot

A rank cannot know at a step boundary what is still on its way to it. Waiting for the low-water mark
would put a barrier at every snapshot. Instead a capture stays open, and takes a copy of any late
message that crossed it. A repeated step asks for messages by identity, and a message has the same
bits whichever sweep sent it, so a restore never waits either.

## What failed

The seeded simulation switches ranks only between calls, and so missed a race within one: a rank
put itself on the list of those waiting for the mark just before it took its mailbox's lock, and a
settlement in between took it off again. Whole random jobs on threads hung about once in 5,000 runs.
A test on real threads now catches the old code in two runs of three.

Seven bugs were planted to try the tests: plain totals, no holding of early frames, a repeat that
ignores the record, late messages left out of captures, posting order ignored, cotangents matched by
source alone, and a stale report accepted. Six failed a test, and the last made the tests hang.

## The rules that the manual leaves out, as of 0.3.0

A *gather*, such as that of gauges, closes no round. The receiver goes on as soon as it has this
step's message from every rank that can send it one, and the matches are the same. That holds in a
time loop where:

- Each of those ranks sends on the communicator at most once a step, to a constant rank, and only in
  this loop.
- Every receive from any source is waited for at once, and its rank sends to no other for the rest
  of the step.
- No rank probes, polls, waits for any of several requests, or needs a sum within the step.

An adjoint message is matched by the forward message's step, source and number, never by its tag.
Steps that communicate alike share one entry. A rank keeps 32 KiB of its record in memory, and the
rest goes to a temporary file, with checksums.

Within a worker process, a message is an array handed over by reference. Two workers that talk share
one TCP connection, opened on first use, with TLS and a certificate at both ends. Its first bytes
name the job and the epoch, and any other is refused. Idle links carry pings, and one that is silent
for 8 s has failed.
