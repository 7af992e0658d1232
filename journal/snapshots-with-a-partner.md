# Snapshots with a partner

## The problem

A lost machine began an epoch in which no block had its snapshots or its log. All blocks swept again from the anchors, [beside the reversal](survivors.md). On 32 real machines a reversed step then took
6.8 ms in place of 4.6, and one loss added 33 s to a job of 145. The aim is 5 s in the median, and 8 at worst. So after a loss the job must have its old pace, and an unbroken job may pay 2% for that.

A job on many machines keeps a spare, which takes the lost block's seat, and the plan stays. Survivors then need only keep their files. The question is where the new block, the *heir*, gets its
snapshots and its halos.

## The options

Only the last was built. The others are estimates from [the profile of the main job](where-the-time-goes.md#with-sliding-cuts). There a reversed step was 3.4 ms of work on the mean machine and 4.15 on
the busiest, and a forward step with its margins was 1.15.

| The heir's snapshots come from | A reversed step afterwards, ms | An unbroken job pays |
|---|---|---|
| Sweeps of all blocks, in which survivors read their logs | 5.3 or more | Nothing |
| Its own sweeps, with its neighbours' logs of what they sent | 5.1 or more | 2 GB on each disk |
| The same, dealt out to all machines by anchor | About 4.6 | The same |
| Sweeps of its interior, whose halo is what its neighbours logged as received | About 4.6 | Nothing |
| **Copies that a partner has kept** | 4.6 | 1 GB on each disk and on each link |

The second was the plan, and I first set out to build it. But the heir must unpack and write all that it sweeps, and so would have 5.1 ms of work. It would set the pace for all, which is hardly better
than the first row. The more idle time other work removes, the worse both become. The third needs a second engine on every machine, and the snapshots must still travel. The fourth fails for a stencil
that reaches only one way, for two neighbours that are lost together, and at each slid cut. The second to fourth also need a replay of every sum that feeds back into the state.

An earlier page turned copies down, since a job would send a quarter more. Stretches have since become twice as long. Copies also ask nothing of the model.

**The heir needs no log.** Its neighbours repeat each step anyway, from their own logs. They send it the halos as they go, and wait for nothing in return.

## How it works

**Copies** (`blocks/src/parcels.rs`, `rank/block/copies.rs`). A snapshot's own cells are packed in tall tiles, with the rows before as the packer's past. Those jobs are spread over the stretch, as the
writing is. One thread sends them to the block that is half the seats away, with at most 3 MiB unanswered, so halos never queue behind much. No copy is begun while a snapshot's worth is waiting. No
step waits for any of it. The partner appends the parcels to its log.

**The estate** (`rank/block/estate.rs`). The node lends both files to each epoch of the same plan. The log begins with a head that names a root. That says which slots and copies are whole, and a slot is
struck out before it is written again. Each checkpoint adds a *testament*: the itinerary, the log's notes and the samples, as they were at its boundary. Halos that were still in doubt there are added
once the checkpoint's round has come, so all blocks' testaments have the same keys, and the log has no gap before the boundary.

**Agreement** (`rank/inheritance.rs`). Each block says what it has for the checkpoint. Those whose testament is missing, or differs from most, are heirs. A state is held if every block has it or its
partner has the copy. One survivor gives the heirs what all blocks hold alike, and all then vote. Nothing is known from outside, so a killed worker, a notice and several losses are one case.

**Holes.** The cursor does without single states that are not held, such as the last before a notice. If they are more than an eighth, early sweeps run as before.

**What keeps a stale byte out.**

- The head's checksum is seeded with the build, the program, the division, the schedules and the block's number. The node keeps files by job and plan.
- Every band, parcel, label, note and halo has a checksum, and labels are read before they are claimed.
- A state that names a later division than its testament knows is struck out, since that number will go to other cuts. States after the boundary are never claimed.
- The shapes of each state that is read back go into the digest that all messages carry.
- The first pass's witnesses are in the labels. So an heir's states are held against the whole grid's checksums, as all others are.

**Room.** A long job's halos would fill the log, and leave no root. So they leave a quarter of the snapshots' room free, or a quarter of the log's if that is less. The files keep to `--disk` as before.

## What it gains

On 32 real machines, one run of the main job lost three machines silently and one by a notice. It had the unbroken checksum, repeated 19,917 steps where an unbroken run had 19,758, and had its old
pace after each. They added 6.3, 5.5, 6 and 3 s, which is the standstill. That run had the shorter restarts too.

Three processes of real nodes repeated 11,819 steps with a loss in reverse, where their plan had 11,762. Of the 11,135 steps that were left, survivors read 10,938 from their logs.

**An unbroken job [paid 5 to 15% on real machines](where-the-time-goes.md#with-cheap-losses), so that aim is missed.** I had estimated 1.4% of the cores' time, and 23 MB/s more on each link in the first pass. `EBBTIDE_NO_COPIES=1` in the nodes' environment
turns copies off, for that measurement. Eight nodes of three threads ran 362 x 362 x 16 cells for 2,000 steps behind far relays, in turn, on a virtual machine whose host was not quiet. But the window was
then too narrow, as told below, so only a part of the bytes was sent.

| Seconds | No copies | Copies |
|---|---|---|
| 1,800 steps of the first pass, in two jobs of each turn | 6.70, 7.27; 6.73, 6.43; 6.43, 6.51 | 6.34, 6.39; 6.70, 6.58; 6.32, 6.68 |
| The unbroken wait | 22.6, 21.9, 21.7 | 21.9, 22.0, 21.4 |

## Tuning the copies

Copies are made only in the first pass, so the 5 to 15% above, which compared whole waits, had the reverse pass's scatter in it. Jobs of 7,200 steps, which took about 51 s, later ran in turn on 31 real machines.
Four local nodes of two threads ran 362 x 362 x 16 cells for 1,500 steps, on a loaded host. Each set had one checksum.

| First pass, s | Real machines | Local nodes |
|---|---|---|
| As built | 16.9, 16.2, 17.7, 18.3 | 6.5, 6.0 |
| No copies | 15.3, 15.1 | 6.0, 5.8 |
| Packing at the lowest priority | | 7.1, 7.2 |
| That, with parcels of one group, sent at 50 MB/s | 16.6, 17.2, 16.1 | 7.2 |

**So copies cost about 2 s, which is 4% of the job, and the aim of 2% is still missed.** Locally they were 0.8 of the 1.7 GB that the job sent. The last row's gain on real machines is within the scatter, its last two
runs had other stretches too, and it lost locally. So nothing was changed. The trials are in the commit "Try other ways to send snapshots' copies, and to read a checkpoint". Copying only every second snapshot was not tried.
After a loss it would sweep half of the remaining steps again, which I estimate at more than the loss costs today.

**The pace after a loss.** Six equal local nodes took 3.84 and 3.89 ms for a reversed step before a notice, and 4.16 and 4.03 after it. In the first of those runs, the heir's work grew by 0.3 ms, and the others' by 0 to 0.5.
So the heir did not set the pace, and the design costs 4 to 8% there. The rest of the fifth that real machines showed is not traced. A suspect is that the spare retraces cuts which suited the lost machine's speed.

## What was wrong

- **A window of 1 MiB** was enough on real machines, but not behind relays with round trips of about 35 ms. And a copy was given up wherever it stood, so a link that was a little too slow carried a part
  of every copy, and the whole of none. The eight nodes above then repeated 2,938 to 3,017 steps after a loss, against 3,126 to 3,178 with no copies and 1,887 unbroken, and were no quicker. Now the
  window is 3 MiB, and a copy that has begun has twice the room. Two nodes with boxes of that size repeated 1,750 of 1,200 steps before both changes, and 1,096 after, in one run each.
- I took the system's cache to hold the log. It [no longer does](fresh-pages.md), and an heir's notes and samples would have taken about 2,000 reads among the halos. They now lie together at the front.
- The simulation's first scene damaged all early checkpoints, to show that no anchor is read. That also hit the fixed part of the first pass. It now counts the repeats that needed no network.
- With an anchor every six steps, the simulation's old path repeats fewer steps than the plan, so a count of repeats alone tells nothing there.

## What was not built

1. **A loss with no spare** gets a new plan, and all blocks sweep again. The lost seat could run as a second worker on a survivor, give all its cells away, and only relay its snapshots. Every log
   would be lost, since all cuts move, so I estimate 5.5 ms a step. It needs a lead that seats two workers unevenly.
2. **Copies are not made again.** After a loss, the heir's old snapshots lie only with its partner, and its ward's have no copy. If one of those two is lost, all blocks sweep again, which also restores
   the copies. That is one or two machines in 31, and to send 2 GB over the heir's link would slow every loss.
3. **A link that cannot keep up** leaves holes, and nothing tells the user. A job with no snapshots on disk keeps nothing, not even its log.
4. **An epoch resumes in the planned division,** and moves to the slid one with its first batch. By the real machines' logs that takes at most 0.4 s.
5. **Snapshots could lie packed on their own disk too.** That would write less than before there were copies.
