# Sliding cuts

## The problem

On 32 real machines the speeds differ by up to four times, and change. The lead answered by starting a new epoch with another division, two to four times in the main job. Each such move lost all
snapshots and the log, and a reversed step then took 8.9 and 11.2 ms where a job with no move took 6.0 ([the figures](where-the-time-goes.md)). So on blocks mere slowness starts no epoch.

## The shape

| Part | What it does |
|---|---|
| `division.rs`, `slider.rs` | A division keeps its tree of cuts, and only slides them. A box costs its cells and half a halo round them. The plan gives each block a greatest size. |
| `itinerary.rs` | Says in which division each step of a loop first ran, and where each state lies. Work outside the loops runs in the planned division. |
| `moves.rs` | A batch that reads a field of another division first moves it, by a local copy and by patches. The field keeps its handle, and gets a new buffer. |
| `course.rs`, `balancer.rs` | Each round carries every block's busy time up, and may carry new cuts down. They hold from the first batch by which all blocks have waited for that round. |

**A step's division goes by its number, and not by its snapshot.** So the schedules, the disk and resumed epochs know nothing of moves. A repeat that crosses a move uses the network once there.

**The reverse pass retraces the cuts,** since the log goes by division. A decision may also *abandon* old divisions, whose steps are then repeated with the new cuts and over the network. A reversed step
always runs where its state lies, so states that are in memory are never moved one by one. A run of repeats ends in the division that it began in, or the adjoint would move three times.

**All of a block's buffers have the length of its greatest box.** The pool and the memory account then stay as they were. A buffer that changes its division waits for the end of its old jobs.

## The options that lost

None of these was timed.

| Option | Why not |
|---|---|
| Buffers of each division's own length | Each move in reverse would drain the queue, and fault in a whole stretch's memory afresh. |
| Moves only at snapshots | It would tie the balancer to every schedule, to save one crossing for each move. |
| Checksums in the present division | A checkpoint looks at old snapshots, and would move each there and back. A checksum goes to its field. |
| Inputs for the whole frame on every machine | A streamed field would cost every machine all of it. If a loop reads one, cuts stay near their planned places, and each machine gets that range. |

## What was wrong

- **Checkpoints in the planned division,** as in commit c56ad8a9, needed no change outside the engine. But they sent a machine that had given up its cells the whole state every two seconds. They now lie
  where the job is. The fixed part may be older, so a manifest names an area that covers both. Fixed fields are moved only for a checkpoint that writes them.
- **A fixed lead.** The first pass may be hundreds of steps ahead of its rounds, and the first cuts would come that late. So the lead starts short, and grows.
- **Room for sliding made a job repeat steps** that had repeated none, since the planner prices fresh memory, and the simulation then damaged its log. Such a job now gets only room that costs no repeat.
- **Margins were free in the simulation,** and its balancer and ratings then disagreed with its clock. It now charges them, at a rate that leaves four even blocks their time.
- **A tree that is cut for unequal weights** may have a cut along x, which on a narrow grid cannot slide finely. One seed then took 504.5 s in place of 481.5. The tree for like blocks is tried first.

- **A block that stood still proposed the boundary that it had just passed,** and saved the next one. The short lead made that common. Blocks then found that they had diverged, and the job started again,
  which the scenes with faults took for one more recovery. The simulation now fails on any divergence.

## What a move costs in reverse

On 32 real machines each retraced cut cost about a second. A scratch build forced a move every 200 steps of the coastal model, on four local nodes with 256 x 256 cells, and noted each.

- **The first guess was wrong.** Repeats fill the pool, so a move's buffers might pass its room and drain the queue. That happened once in 37 moves, at the job's end. The pool now keeps room for moves,
  and the reverse pass took 11.2 s before that and 11.0 s after, in one run each.
- **The adjoint's move is large.** It took 116 layers, and all machines wait for it. Of those, 62 were the state and the constants that the repeats had just carried across the same cut. Fields never change,
  so the block now remembers where the last two moves of repeats took theirs from, and the adjoint finds them there. That halves its move by this count. It was not timed.

## In the simulation

Four machines run 400 steps, and one has half the speed. The best possible is 1.14 times the even job's 430 s, and fixed cuts would take twice as long. These are four seeds, with the first balancer.

| | Seconds | New epochs |
|---|---|---|
| The first job, which must find that out | 526.5 to 536.5 | 0 |
| The next, which starts from the ratings | 487 to 490.5 | 0 |

The first job's excess is its early steps, which are reversed with the cuts that they ran with. That balancer tried its best cuts in thought, on the rounds after those that had suggested them, and moved
once they would have saved a move's cost. On a made-up coast with 32 blocks, speeds that wavered by a fifth moved nothing in 300 rounds, and lasting ones were followed to within a tenth in at most four moves.

## Why the planner went from 32 machines to 23

This was read from the code, and not tried again on real machines. Those jobs named their number of machines, so the leader's choice played no part. Three things added up.

1. A machine with under 37% of the usual rating got no block. Its rating was then not taken again, and lasted 15 minutes. Hosts steal for 10 to 60 s at a time, so each job added its own victims.
2. A rating was own cells for each busy second. A smaller box has more margin, so a slow machine got a smaller box, a worse rating, and a smaller box again.
3. Only the last 30 s of a job count.

Ratings now count margins. Where cuts slide, every machine starts with at least half a usual share, unless this very job has just left it. Stolen time before the job is not used, since a trial load on
real machines did not foretell who would be robbed. The forecast also gave 17 machines the short borders of 32, which favoured the fewer. It now goes smoothly between powers of two.

## What is next

1. Time a retraced cut again on real machines. The cotangents still cross in one piece, with no past to pack them by. Cuts that move less for one machine's change would shorten that.
2. Repeats in an abandoned division write a new log, which nothing reads if each step is repeated only once.
3. A resumed epoch starts from ratings, and not from the last epoch's cuts.
4. A status has only the present attempt's times, and the page draws no map of the division.
