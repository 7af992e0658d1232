# One block on one machine

## The problem

A rank's thin tile was the unit of execution. For each step the main job computed 4.1 forward steps and 1.36 adjoints, where 2 and 1 are needed.
A prototype with one block for the whole grid had been 1.65 times as fast on 32 Xeon cores. It had a driver of its own, written for the coastal model, with no
checkpoints and no guard against NaNs. The product must do the same for any proved model.

## The options

Only the third was built, so the first two have no timings.

1. **Cut the differentiated program into ranks again,** one tall tile for each thread. Scheduler and transports would stay. But the prototype had shown that
   larger ranks do not pay, and that the gain lies in margins that are read in place.
2. **A static driver,** as in the prototype: split each step into its work on fields and the rest, and plan every sweep from the schedule. It needs a second
   timeline, ledger and protocol for checkpoints, and a rule for each kind of control flow.
3. **Lazy fields under the one timeline.** The whole-grid program runs as an ordinary rank, whose fields are handles. Work on them is queued, and cut into sweeps
   every few steps. What is stored follows from which handles are alive, so snapshots need no code. Branches and inner loops need none either, and a result that is
   wanted at once only ends the sweep early. Sweeps with the same pattern share a plan: the main grid has about 47.

Its price is that the thread which queues must stay ahead. Whatever waits for a sum or a sample stalls all threads, so those had to be put off:

- Gauges sit under `when`, so a branch is parted into its samples and the rest, which lags by 12 steps. Not timed by itself.
- The reverse step sampled the next state again. Samples and totals are now kept with the state. Not timed by itself.
- A scalar parameter's cotangent gains a total in every reverse step. Small arithmetic on pending totals is now put off too. A diffusion on 8 x 512 x 512 cells reversed in
  1.72, 1.60 and 1.69 s before, and 1.45, 1.26 and 1.33 s after, on 8 threads of a loaded machine.

## Land, without masks

The first idea was to mask every stored cotangent to the cells that matter. That costs an operation for each element, and moves the trouble: at the mask's rim a depth of zero makes
NaNs, and every coastal task would run its guarded form. The proof gives a better rule. Nothing depends on more than a halo between two exchanges, and an exchange already masks. So
if the cells within three halos of the near ones are computed, those within one are exact, whatever garbage lies beyond. Only what leaves the fields needs a mask.

That argument missed one thing. It holds for guarded forms, but a quick form's NaN beyond the exact cells was stored unchecked, and could reach them in a later sweep. Random models found it, and
5fd77a7d mends it.

## What was measured

All of these are of the main grid on idle virtual machines with 32 Zen 3 cores, AVX2 and 512 KiB of second-level cache each. Equal runs on one machine differed by up to 40%, so small differences mean little.

The prototype, for 800 steps, as first pass + reverse. Its answers were not checked against the reference here, but its bits were equal within each arithmetic.

| Change | Seconds |
|---|---|
| With the product's arithmetic | 6.0 + 23.7, 4.8 + 18.0, 4.6 + 18.0 |
| With multiply-adds, reassociation and its own solve | 4.4 + 17.4, 8.6 + 22.6, 4.4 + 17.2 |
| Tiles half as wide; twice as wide | 5.2 + 21.7; 4.5 + 17.0 |
| One reversed step in a sweep; four, twice as wide | 4.7 + 19.1; 4.9 + 16.2 |
| States copied out after a stage, and not within it | 4.9 + 19.2 |
| No prefetching | 4.9 + 21.9 |
| One state in two stored | 4.6 + 19.6 |

So new arithmetic gains about 4% on this processor, and the bits were left as they are. Storing from within stages would gain about 6%, and is not built.

The product, on another such machine, with the first row stages: 5.2 + 20.4 and 4.6 + 19.2 s for 800 steps, where plain ranks took 9.5 + 26.1, 6.2 + 22.5 and 5.5 + 19.8.
I guessed from the prototype that wider tiles would pay. They lost badly: with 4, 8 and 16 MiB of rings and deeper sweeps, the two passes took 32, 56 and 67 s.

With [annealed stages](row-kernels.md), on a third machine, for 400 steps. Every gradient had one checksum, and was within 4e-14 of plain ranks'.

| Change | Seconds |
|---|---|
| Plain ranks | 5.4 + 14.3, 3.4 + 13.2, 3.2 + 11.9 |
| A block, with 1 MiB of rings | 3.0 + 10.2, 2.6 + 9.3, 2.4 + 9.0 |
| Tiles of 4, 6 and 8 groups | 3.2 + 11.0; 2.7 + 10.3; 2.7 + 9.4, 2.5 + 9.4 |
| Of 10, 12 and 16 | 2.4 + 8.7; 2.5 + 9.0, 2.3 + 8.6; 2.4 + 9.1 |
| At 8 groups, sweeps of 2 and 1 steps; 3 and 3; 6 and 4 | 3.1 + 11.7; 2.9 + 9.9; 2.9 + 9.9 |
| At 12 groups, one step a sweep | 4.1 + 11.6 |
| At 8 groups, four or eight tasks a thread, in place of two | 2.8 + 9.9; 2.7 + 9.9 |
| At 8 groups, no streaming stores | 2.8 + 10.3 |

Threads were busy for 95 to 98% of the time. Of that, stages had 87%, storing 7%, sinks 1%, the test for NaNs 1%, and the rest went between calls.
The prototype and the product have not yet run on one machine in turn.

The whole main job then ran once each way, at 11c97230, on an idle machine with 32 Zen 5 cores. A block took 326 s (64 + 251, with 1.15 repeats), and plain ranks 446, so the gain is 1.37.
Both were within 2.8e-12 of the known answer. In reverse, stages had 85% of the samples, the task's own loop and prefetching 8%, and storing 5%.

I had expected under 200 s from the stages' cycles below. But a forward run took 59 s, which is 6.8 ns of a thread for a cell's step, or about three times what cached rows take on one thread. Margins explain a tenth.
[The rest](a-blocks-time.md) is memory, rings that overflow the second-level cache, and shared cores.

At 0b1a33d5, on 32 Zen 3 cores with AVX2, the main grid ran in turn with release 01e2a2c. Each figure is the wait in seconds, with its two sweeps.

| | 01e2a2c | A block | Its forward run |
|---|---|---|---|
| 2,400 steps with 52 MiB | 153 (29.6 + 100.6) | 96 (17.0 + 68.3) | 16.9 |
| Again | 139 (22.7 + 96.5) | 73 (12.4 + 52.0) | 11.5 |
| Again | 106 (17.8 + 70.3) | 72 (12.1 + 51.5) | 11.8 |
| The whole job | 676 (144 + 514) | 701 (131.5 + 559.9) | 92 |

The third pair was the only quiet one, and gained 1.46. In the whole job the block lost, and its reverse pass took 6.1 forward runs. The host withheld 255 core-seconds from it, and 7 from the release.

## The roofline

A Zen 5 core needs at least 464 cycles for a group's forward step and 840 for its adjoint, by their additions. The stages take 1,010 and 2,540 on cached rows. The main job has 2.2e9 such group-steps, each
run 2.15 times forward and once in reverse. At 3.5 GHz, 32 cores would need 36 s at that bound, and 92 s at the stages' speed, before margins and memory. So the stages are the place to gain, and
the engine round them can give 13% at most.

## What stands between this and the default

- It has one machine, so it needs messages between blocks.
- It refuses some budgets that plain ranks accept. One rank on 256 x 256 x 16 cells needs 761 MiB, against 416, mostly for want of snapshots on disk.
- The main job holds 182 states, and so repeats 1.15 times a step. The account has about two states of slack, and the queue and a checkpoint take seven.
- A small grid is slower: 64 x 48 x 3 cells took 15.3 and 16.7 s of one thread, against 12.0. Setting a task up is a fifth of that.
- A NaN's origin is not named, periodic grids, extremes and solvers do not lift, and costs are not modelled.
- Pooled buffers are kept by size, and a thread's rings are not held to their 4 MiB. Neither has been seen to pass the plan.
