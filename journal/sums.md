# Sums that nobody waits for

## The problem

Blocks merge their totals, samples, checksums and counts in rounds, which go up a tree and come down again. A round needs every machine, and a loaded link's worst round trips take 60 ms. The engine of
[lanes](lanes.md) overlaps repeats with the adjoint only while its caller queues far ahead, so each wait of the caller for a recent round empties the queue. The coastal model's caller had four such waits:

1. A repeated step sampled its gauges again, and the reversed step waited for them. That was a barrier in every stretch of the schedule.
2. Witnesses were compared 32 reversed steps after they were queued, and arithmetic on totals was put off for as long. That is a sixth of the queue's window.
3. The first pass stopped 64 steps after the last round, of which the window and an open round can take 48.
4. A checkpoint drained the queue and waited for a round.

## What is built

**One rule for what can wait** (`rank/block/awaited.rs`). A comparison, a sum that is put off, or a sample to be stored is done once the rounds before it have come. Such a step waits for nothing and
ends no batch, so blocks may take it at different times. Whatever ends a batch or a round must still happen at the same place in the program on all blocks, or their digests differ.

**Gauges come from the first pass** (`rank/block/samples.rs`). What a step keeps for its adjoint, and has not waited for, goes to the log's disk with a checksum. The reversed step reads it back. Repeats
still take their samples, and a round ends wherever repeats give way to the adjoint. So a block whose disk is full or damaged waits for that round, and no other block needs to know.

**The lead is bought with memory** (`planning/block.rs`). Each of several blocks gets a quarter of an average block's state. In the first pass that sets how many steps may await their checks and
records, up to 1,024. In reverse, half is for the queue's dense arrays, and half for the samples of repeats that are still in rounds. The lag is fixed by the plan, so a failed check is found in the same
step on all blocks, and they wind up together. A block that fails alone first runs the checks whose rounds are closed, or the longer lag would hide them.

**A checkpoint is a milestone** (`blocks/src/milestone.rs`). At the boundary the caller ends the batch and the round, takes handles to the fields, and goes on. The save is handed over once that round
has come, its witnesses agree and its kinks are counted. A lone block still waits, since its caller does the work.

## What each gains

These are counts. The machine was too busy for timings, and no real machines have run this yet.

`tests/runtime/sums.rs` holds back one block's rounds until nothing else can move, and counts those standstills. The run has 1,200 steps on three blocks, gauges every 20 steps, 50 snapshots and a lag of
512. Each row leaves out one change. The limit of 32 was imitated in the new code, by the count of what is put off.

| | In the first pass | In reverse |
|---|---|---|
| As built | 2 | 4 |
| Reversed steps wait for their repeats' gauges | 2 | 35 |
| Witnesses and sums wait after 32 | 3 | 50 |
| A lead of 16 batches | 18 | 8 |

The coastal model ran 256 x 256 x 16 cells for 1,200 steps on three nodes of one machine, with no checkpoints. Its plan had a lag of 337. These are the first block's waits for a round that had not
come, within the two loops, apart from those at the end of its window or its lead. All three runs gave one checksum.

| | In the first pass | In reverse |
|---|---|---|
| As built | 0 | 0 |
| Reversed steps wait for their repeats' gauges | 0 | 53 |
| Witnesses and sums wait after 32 | 0 | 207 |

It still waits for seven checks of its inputs, at the turn, and at the end. With checkpoints one after another and rounds held back, 400 reversed steps stand still three times. A checkpoint that drains
stops at its own boundary every time.

## What was not built, and why

- **Sums that only go up.** The first plan sent checks and records to the first block alone. But that block's mail needs a limit, and so some message must come down. The log's notes and the gauges of
  the adjoint must reach all blocks too. So rounds still come down, and act as that credit. Only the wait is gone.
- **Witnesses that stay on their block.** A mismatch would be known to one block, while the first could already blame the model for the gradient that came of it. Such a failure is never retried. A
  whole grid's checksum also holds under any division, and comparing it late costs no wait.
- **Checks that run as soon as their sums come.** Blocks would then fail in different steps, and could not end a batch together to look at the checks before.
- **Repeats that take no samples.** All blocks would have to agree on which samples every disk has.

## What is next

1. A checkpoint of the first pass [now waits for no round](survivors.md#checkpoints-and-progress), unless its lagging block queues work on fields.
2. An epoch that resumes stores the samples of the steps that it repeats for the first time, and so waits only once for each anchor. A job with no log waits once in each stretch, as does a lone block.
3. A reversed step still waits for a total that it checks or writes: the alarms of the plain adjoint, and the gradient for a streamed number such as the tide. Reversed steps need a lagging block.
4. A block that alone finds a bad value in a record runs the checks of all closed rounds first, but not those of the last 20 steps or so. If one of those would fail, several blocks report the record
   where one reports the check. The read should count its bad values in a round, as a check does.
5. Before each block can follow its own schedule, repeats must leave the rounds. That needs the two designs above for witnesses and samples after all.
6. Time it on real machines. The quarter of a state and the 1,024 steps are estimates.
