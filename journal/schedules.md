# Checkpoint schedules

## The problem

The main job's 20,000 states do not fit in memory, and a budget of 128 MiB holds under 150. Jobs also
have several loops, loops that stop early, and epochs that start in the middle with no snapshots. A
list of actions for a million steps, on each of thousands of ranks, would not fit the budget either.

## A stack and one formula

The only state of a schedule is the stack of stored steps. Each action is worked out from the top of
the stack, the next step to reverse and the free slots. Stopping early and resuming then need no code
of their own: they are other stacks.

A step's adjoint takes the states on both sides of it, so no step is run again just to tape it. A run
costs Revolve's advances plus one.

Many schedules repeat equally few steps. We take the one that stores the fewest states, since a state
that is made just before its reversal stays in the cache. The tests meet the optimal counts of
advances, and do not exceed Revolve's counts of writes, in 52 cases up to 20,000 steps.

## Several loops

What one loop stores in the first pass is lost to later loops, but comes back when that loop is
reversed. Two simpler designs were rejected by reasoning, and not built:

- One chain through all loops charges every snapshot at the largest state's size.
- A fixed share for each loop wastes the later loops' share while an earlier one is reversed.

So a schedule has two numbers: the states stored in the first pass, and the snapshots available in
reverse. The binomial bound extends to that, as `C(s + r, r) - C(s - k - 1 + r, r)` steps for `k`
stored states. It equals an exhaustive search for up to 45 steps and 25 snapshots, with every `k`. The
shares are then improved one loop at a time, which is not proven optimal.

That took the fourth power of the number of loops: 103 s for 200. Now a bisection first finds the fewest
runs of a step that every loop can keep to, as one long loop would, and only the dearest `256 / loops` are
then improved one at a time. These are the costs of the first pass and the repeats, against the old
planner's, on 300 random jobs for each row:

| Loops | Their costs and states | Bisection, refined only up to 8 loops: median, worst | As built: best, median, worst |
|---|---|---|---|
| 2 to 8 | Alike | 1.000, 1.038 | 0.993, 1.000, 1.000 |
| 2 to 8 | Up to 20 and 10 times apart | 1.000, 1.233 | 0.918, 1.000, 1.019 |
| 9 to 29 | Alike | 1.009, 1.278 | 0.983, 1.000, 1.006 |
| 9 to 29 | Up to 20 and 10 times apart | 1.024, 1.438 | 0.825, 1.000, 1.059 |

The bisection alone moves whole loops from one count of runs to the next, which is too coarse where one loop
is long. Refining from its plan alone ends in other local optima, so both starts are tried.

## Memory has a price

The first planner took the fewest repeats that fitted. With no budget given, one run took 75 GB. It
is not even fast. One tile of 64 x 32 x 16 for 200 steps, on a busy machine, in seconds:

| Snapshots | Repeats | First run in a process | Later runs |
|---|---|---|---|
| 199 | 0 | 0.57 | 0.18, 0.19 |
| 20 | 179 | 0.35 | 0.22, 0.22 |

A worker runs one job, so the first column is what users see. The planner first charged 0.4 ns for
each fresh byte, and now 1.5 (see `examples-speed.md`), unless messages cross a network. A worker
that stayed warm between jobs should charge nothing.

## Checksums

In a binomial schedule a stored state is never recomputed, so comparing snapshots alone would compare
nothing. The first pass therefore also takes a checksum of the state before each snapshot, which is
the last that the stretch before it makes. The check runs just after the adjoint has read the state.
The checksum is our own, because it must treat all NaNs as one. It took 0.5% of a profile of 64 ranks,
400 steps and about 26 snapshots.

## The planner's other rules, as of 0.3.0

- On one machine the planner may leave part of a budget unused. Beyond about `sqrt(2 * steps)`
  snapshots each one saves a single step, and clearing its memory can take longer than that. Across
  machines a repeated step waits for the network, so the planner uses all that it may.
- A loop that may stop early is planned for its greatest count, and the steps that it does not take
  pay for no repeats.
- The estimate of the reverse pass, in forward runs, comes from counting operations and bytes. It
  ignores the network and the processor's caches. On one machine, 31 of 42 measured runs were within
  a quarter of it, but a light stencil on a busy machine took up to about two and a half times as
  long. `plan` says when it passes 4, since the pass may then take more than 5.

The first pass takes a checksum of each snapshot and of the state before it. The reverse pass
compares both. A difference is a fault of the machine, and never gives a gradient.

## The account in detail

| Item | Charge |
|---|---|
| Values that do not change with time | From the phase that makes them to the last that reads them |
| State, adjoint state, temporaries, kernels' working memory | The most that is live at once, on the worst branch |
| Each snapshot | The state, what its step kept for the adjoint, and the late messages |
| Messages in flight | Each pass's window of 2 to 16 steps at full capacity, with inner loops at their bounds, and the late ones |
| A link's copy of a message | All but 1 MiB of the longest that is sent, and of the longest that is received |
| Outputs | The current row. Older rows go to disk in pages of 16 KiB |
| Gradients of streamed inputs | The current record, or a page of 4 KiB. The others are on disk, once each however often they are read, with 224 bytes in memory for each such page |
| Other gradients | The rank's own part |
| Kept payloads: on their way to and from the disk, as histories for compressing, and for steps that are repeated early | 17 to 67 steps' messages, with every turn of their inner loops, by the windows, and at least 4 KiB for most of those |
| The record of messages | 48 KiB and one step. The rest goes to disk |
| A durable checkpoint | One state, one adjoint state and the fixed values, held while they are written |
| The program | Its constants, and 320 bytes an instruction |

Arrays are charged as they are allocated: with a 64-byte header, in one of eight sizes for each
doubling up to 32 KiB, and at the size of a state array of any rank that is at most a fifth longer.

`peak_rank_bytes` in a result is measured: the high-water mark of the fullest rank's arrays, plus
that of its messages, their record, and its share of the kept payloads that wait in memory. A
message counts once for each snapshot that holds it. The figure leaves out the program and kernels'
working memory.
