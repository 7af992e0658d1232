# Lanes

## The problem

The main job took 312 s on one machine of 32 cores, and 266 and 479 s on two sets of 32 machines. Threads there waited for two thirds of their time. Each tile waited for its neighbours in the sweep
before, whatever the data, and repeats and the adjoint took turns. Real cores stall for milliseconds, and a loaded link's worst round trips take 60 ms.

A hand-written prototype took 101 and 128 s on the first set. It lost a factor of 1.4 without rows that cross as they are made, 1.4 without repeats beside the adjoint, 1.4 without packing, and 1.3
without its log. This page says how the product does the same for any model.

## The options

Only the last was built, so the others have no timings.

1. **The prototype's lanes, as they are.** One step is a lane, and its rows come from a pool. But a box of 1024 x 1024 needs several steps in a lane and strips of columns, or its rows leave the cache.
   And ragged rows of many lengths need an allocator and a new memory account.
2. **Two queues, and a schedule that interleaves them.** The runtime would decide how far repeats run ahead, by a rule that cannot see which link is late.
3. **One deep queue, ordered only by its data.** The caller queues work in the program's order, far ahead of the threads. Each buffer knows who writes and reads it, and a job waits for those row by row.
   The two chains then need no code in the schedule. The program's order is always a valid order, so nothing can deadlock, and memory does not depend on timing.

## The shape

| Word | What it is | Who decides |
|---|---|---|
| Batch | The queued steps from one exchange of halos to the next. A walk back from its results gives every value its margin. | All blocks alike |
| Sweep | Consecutive steps of a batch, fused in one pipeline of rings. Values between sweeps go through buffers. | Each block |
| Lane | A sweep on one tile: a wavefront that any thread advances for a few rows. | Each block |
| Patch | A block of rows of a border, which is sent, received or read from the log as one job. | All blocks alike |

A sweep has four forward steps or two reversed ones, or on a lone block [as many as are cheapest](round-the-stages.md), on strips whose rings fit the cache. The more sweeps follow one another, the fewer bands each is cut into. With one step and one tile it is the
prototype. No such choice changes a bit.

**Progress.** Every job publishes the row before which it is done. A lane may go on while it stays far enough behind those that write what it reads, and those that read what it overwrites. So two buffers
serve any number of steps in flight, and their rows are still in the cache when they are used again. A job that must wait registers with one other, which wakes it. Nothing polls, and a deep queue costs nothing.

**Restarts.** A lane can drop its rings and begin again at its published row. That is how it changes to guarded forms, and how it gives up working memory when that is short.

**Borders.** A patch leaves when the rows under it are made, and holds up only the rows from its own on. Patches come before lanes, and a thread that sends or writes holds no lane.

**Two chains.** The adjoint comes before repeats, which fill the time in which it waits. A repeat takes a buffer that its own chain has freed, or a new one while there is room, or else
the one that the adjoint will free first. So the next stretch is repeated into the room of this one while that is reversed. Repeats read their halos from the log, and wait for no other machine.

**Memory.** Buffers are assigned when work is queued, so the account of the schedule holds as it is. The queue is deep only while the dense arrays that it holds stay within what the plan has for them.

## The interface to kernels

`pipeline.rs`, `task.rs` and `task/` turn a sweep into calls of row stages. They know nothing of threads, messages or other sweeps. The engine relies on only this.

- `Pipeline::new(pattern, library, is_quick)` lays out some nodes. `Pattern::kept` says which values are stored, and how far beyond the wanted cells. It may read no further than the stages' links say, which
  is what batches and halos are planned by.
- `Pipeline::reach` bounds what a tile reads of stored fields. `Pipeline::leads` bounds the rows, beyond a turn's own, that the turn reads and stores. `ring_lines` bounds its working memory.
- `Task::advance(until)` takes the turns before that one, on any thread. It gives the row before which all results are in memory. From then on the task reads nothing before that row, less its reach.
- A task writes only its own tile of its own results, and never an input. `Task::stop` gives a `Mark`, from which a new task can go on, and from which the guarded form does when a quick one gives up.
- `Tuning::fused` says how many steps a sweep should have, and `tiling::Prices` what a tile's shape costs.

All else is free: the stages, their order, sums that wait in place within a task's rings, checksums taken as rows leave, and stores straight from a stage. A state that is repeated within a reversed sweep
is only one more node of its pattern, which the runtime queues after `begin_step(true)`.

## What comes on top

- **The log holds a ring round the box.** Its entries go by step and area, so that they serve any period and any patches.
- **A state carries its own division,** so that a move is one more exchange. That is built, and has [its own page](sliding-cuts.md).
- **Sums and checkpoints** hold up no step that does not need them. That is built, and has [its own page](sums.md).
- **Each machine's own schedule** would gain nothing, since [snapshots on disk](snapshots-on-disk.md) leave one repeat of each step.
- **A loss that keeps the survivors' work.** Buffers can lie in memory files, named by step and area. With halos logged by their senders too, the lost area is a new division's fetch.
- **Periodic grids.** A patch's peer may be the block itself, with an offset. The first rows then wait for the last of the batch before, as they do for a neighbour above.
- **Sub-steps** are more kernels in a step. A batch already ends wherever its reach would pass the halo.

## What is built

All of "The shape" is built, in place of the old tiles and board. `launch.rs` turns a batch into jobs, `order.rs` finds their waits, and `board.rs` and `threads.rs` run them. Plain ranks and blocks meet
the timeline in `runtime/src/rank/engine.rs`. "What comes on top" is not built, except where a page of its own says so.

## What was measured

All figures are the coastal model's first pass + reverse, in seconds, on a virtual machine with 32 cores. Each is from one of three runs in turn, and every variant of a case had one checksum.
"Four blocks" are nodes of 8 threads on that machine, behind `bench/machines/relay.rs`. A far link adds 2 ms each way, and as much again in the mean as jitter. [Real machines](where-the-time-goes.md) have figures of their own.

| | Before, at 195991ae | Lanes |
|---|---|---|
| 1024 x 1024, 480 steps, 32 threads | 5.06 + 12.55, 2.94 + 11.39, 2.61 + 10.17 | 3.03 + 12.26, 2.95 + 11.86, 2.91 + 11.65 |
| 256 x 256, 1,500 steps, 32 threads | 0.93 + 3.16, 0.89 + 3.05, 0.79 + 2.85 | 0.94 + 3.33, 0.91 + 3.19, 0.90 + 3.19 |
| 181 x 181, 1,500 steps, 8 threads | 1.25 + 4.01, 0.95 + 3.61, 0.94 + 3.51 | 1.00 + 3.99, 0.88 + 3.54, 0.83 + 3.49 |
| 56 x 56 x 3, 20,000 steps, one thread | 3.07 + 12.46, 2.95 + 12.52, 2.93 + 12.43 | 2.96 + 12.77, 3.06 + 12.94, 2.97 + 12.66 |
| 400 x 400 on four blocks, 1,500 steps, near | 2.81 + 9.85, 2.72 + 9.87, 2.60 + 10.07 | 2.49 + 8.12, 2.62 + 8.50, 2.58 + 8.57 |
| The same, far | 3.91 + 10.25, 3.89 + 10.65, 3.97 + 10.57 | 3.66 + 8.68, 3.52 + 8.76, 3.57 + 8.80 |

The last two rows are of a variant that halved a sweep's steps only if a batch had fewer than four strips. Near, it was within 8% of never halving, as the product now does.

## What failed

- **One step in a sweep,** as in the prototype. I expected it to win among blocks, since a row passes through a batch soonest. Near, four blocks took 4.10 + 9.38, 3.99 + 9.78 and 4.10 + 9.67 s, and
  far 4.47 + 9.42, 4.39 + 9.59 and 4.49 + 9.23. Each step's rows are then copied to a buffer, and fetched from another core. Never streaming them changed nothing. Commit 2565dc92 has it. With
  real links' worst delays, two steps may still pay: try `Tuning::fused`.
- **Whole tiles, as before, but ordered by data.** Four far blocks with twice the tiles took 2.49 + 6.36, 2.36 + 6.41 and 2.58 + 6.51 s for 800 steps, where lanes took 2.13 + 5.08, 2.11 + 4.95 and
  2.16 + 5.11. So following row by row is worth a fifth there.
- **Keeping a thread in a lane that must wait,** by spinning for up to 300 microseconds, gained nothing on any case. Idle threads that spun as long gained 4% with one step in a sweep. I had blamed the rings' moves between cores.
- **A larger grain.** With room for one lane a thread and not three, the large grid's first pass took 2.06 to 2.12 s, against 1.73 to 1.80.
- **Counting steps as their work ends,** in commit 135ccdf2. Progress counts steps as they are queued, which in reverse is up to 96 batches early, and comes in bursts. The watch for stragglers gives no verdict
  on a window in which no step ends. But with the later count, jobs of the simulated scene "blocks in a squall" were still unfinished after 3,000 s in two seeds, though they advanced, so it was undone.
  The simulation's clock charges by progress, and we suspect that a checkpoint, which is taken at the queue's head, then comes too late. [That was so, and is mended](survivors.md#checkpoints-and-progress).
- **Always taking a spare buffer.** A repeat then took one that the adjoint had yet to free, and stood still with it. A test that withholds the adjoint's messages found that.

## What is next

1. **The first pass** waited for [robbed machines](robbed-machines.md), and [cuts now slide](sliding-cuts.md). [Where the time goes](where-the-time-goes.md) has what is left.
2. **Time it again on one machine.** In the figures above, the caller still waited for [sums](sums.md) once in each stretch, which limited how far repeats ran ahead.
3. **Win back one machine's few percent.** Many short lanes are dear: with 64 in each sweep, the first pass of 256 x 256 takes twice as long as the old tiles did. A model that waits for a sum in
   every step has such lanes, and was not timed. I suspect the board's one lock, under which a woken job reads many other cores' progress.
   Spinning for that lock is untried. The pipeline's own cache line and a lone block's shallow queue came after the timings.
4. **Repeats that need the network** still come last. Ranking them first [lost a little](snapshots-on-disk.md#what-was-not-kept) on busy cores.
5. **The planner** still sizes rings for sweeps as long as a batch (`planning/rings.rs`), which is too much, and prices blocks as if nothing overlapped.
6. Labels, rounds and the log still call a batch a sweep.
