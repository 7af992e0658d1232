# A wider first pass, and fewer small packets

## The problem

The [traces of the first pass](hiding-the-crossing.md) showed three costs that are no part of the model.

- **Keeping payloads** was 0.26 ms of a turn's critical path on 8 cores, and up to 1.25 on one. A rank packed every payload a second
  time just before its kernel, and the thread that writes them then took its core.
- **The tree's parents drowned in small packets.** Each child brought a share and a report for every turn, and was sent a total and a
  settlement. Among sixteen machines of one core, the parents made 19 to 22 writes a turn where the others made 6 to 9. In one run the
  root had over half of the critical path.
- **The window** of 4 or 5 turns was up to 1.2 ms of the path. A turn settles after four trips along the tree, which use up much of it.

## The options

| For kept payloads | Outcome |
|---|---|
| Pack them while the rank waits | Built. 3.52 and 3.83 s against 3.71 and 3.47. It saves no work. |
| Restart the link's history with each run, and keep its bytes | Not built. By estimate it sends a tenth more. |
| **Pack the first six of a run again, and then keep the link's bytes** | Chosen. The reader then has the link's history, so 26 of 32 are copies. |
| **Write from a batch thread** | Chosen. With both, handing over was 0.06 to 0.16 ms of the path on one core. |

| For the window | Outcome |
|---|---|
| 24 turns in both passes, with more memory | Built. It left the path, and the first pass took 3.48, 3.68 and 3.41 s against 3.71, 3.47 and 3.83. At one budget it would cost many snapshots. |
| Charge only two turns for neighbours that wait for each other | Not built. Kept payloads are still held until their turn settles. |
| **A wider window in the first pass alone** | Chosen. That pass holds no adjoints, so the main job gets 12 turns in place of 5, for 20,620 repeated steps in place of 20,600. |

The window now depends on the budget, so the lag of checks is a number of its own, which depends on the program alone.

Turns were already reported a quarter of a window at a time. Sums now wait for the same batch, if no step of a loop waits for one.
A rank that does wait, as before a checkpoint, has every worker let go. A timer was not tried, since each of the trips would pay it.

## Measured

2,400 steps with the main job's tiles, in turn with the commit before. Medians in seconds, with the range. Each job had one checksum.

| Machines | Build | Runs | First pass | Reverse |
|---|---|---|---|---|
| Four of 8 cores | Before | 8 | 3.23 (2.96 to 3.96) | 7.05 (6.88 to 8.84) |
| | After | 8 | 3.20 (3.01 to 3.59) | 7.17 (6.65 to 7.37) |
| Ten of one core | Before | 12 | 5.26 (4.55 to 6.85) | 8.01 (7.25 to 9.09) |
| | After | 12 | 4.26 (3.63 to 6.00) | 8.86 (6.93 to 10.03) |
| The same, with the builds' clusters swapped | Before | 8 | 4.63 (4.21 to 5.11) | 8.15 (7.52 to 9.02) |
| | After | 7 | 4.61 (3.91 to 5.04) | 7.90 (6.29 to 8.61) |

Each build had a cluster of its own on the same machines, and so perhaps its own placement, which is why they were swapped. One run that resumed a
killed job is left out.

**The first pass is about a tenth shorter on one core, and no shorter on four machines of 8. Both sweeps together gain 1 to 2% at most, which is within the
noise.** One core takes 5.2 to 5.5 ms a step, against an aim of 5. The change was kept because the work and the packets that it removes can be counted,
and because a deeper tree needs the wider window more. It was not measured on more machines.

## What it costs

The planner tries up to three more schedules. A longer lag adds at most a hundredth to a snapshot. A wide window is taken only if it adds at most 3% to the
repeats, and no state on disk. Nothing changes on disk, in compiling or in recovery.
