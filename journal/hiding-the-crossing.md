# Hiding the crossing

## The problem

A turn of four steps is kernel, pack, cross, unpack, kernel. The aim was to take the crossing off that path, so that threads
wait under 20% of the time. **That was missed.** No design that overlaps pays on tiles as thin as the main job's. What was
kept is the [cheaper bookkeeping](wider-first-pass.md) that the search turned up.

## How we knew

The method is that of [where ranks wait](where-ranks-wait.md), now with a period of 4. The jobs had the main job's tiles and 2,400
steps: 96 ranks on six machines of 8 cores, and 16 ranks on sixteen of one core. Milliseconds a turn, over 80 turns of the first
pass and 60 in reverse, from one run each:

| On the critical path | 8 cores, first pass | 8 cores, reverse | 1 core, first pass | 1 core, reverse |
|---|---|---|---|---|
| Kernels | 0.96 | 5.21 | 2.72 | 10.36 |
| Other work | 0.57 | 1.12 | 1.26 | 3.45 |
| Keeping payloads | 0.26 | | 1.25 | |
| Ready, and waiting for a thread | 0.47 | 4.80 | 0.14 | 0.02 |
| Crossing, gauges included | 2.54 | 1.43 | 2.92 | 1.04 |
| The window | 0.62 | | | |
| The whole turn | 5.5 | 12.6 | 8.3 | 14.4 |
| On the machine with most of the path, threads ran for | 57% | 91% | 65% | 90% |

- **In reverse the crossing is already hidden.** It is a ninth of the path, and the slowest machine has no time for more work.
- In the first pass on 8 cores a crossing took 0.7 ms at best and 1.9 on average. Waiting for company was 0.11 of that, and unpacking 0.12.
  The rest lay between the write and the read, and much of it is bytes: without compression the pass took 5.7 s, against 3.5.
- On one core the tunnel shares the processor, and the slowest machine's kernels took three times as long as the fastest one's.

## The designs

A tile has about 22 rows, and four steps reach 4 or 5 cells. So the band that makes one side's strip costs 0.3 of the whole
kernel, and sixteen tiles on a machine have twenty such sides. A model of the first pass ran each design as a graph of tasks, on
sixteen equal machines. Its kernel takes 1 ms. A crossing queues 0.2 ms for a long strip, and then takes 0.6 or 0.7 ms and an
exponential jitter of as much again. It charges nothing for copying a band or for a tunnel, so it flatters every design.

| Milliseconds a turn, by the model | 16 tiles on 8 cores | 1 tile on 1 core |
|---|---|---|
| As built | 3.84 | 3.90 |
| Edges first | 3.43 | 3.79 |
| Interior first | 3.49 | 4.03 |
| Shadows | 3.19 | 2.96 |
| Twice the period | 3.41 | 3.06 |
| With no network at all | 2.43 | 1.54 |

With 0.5 ms and 0.55 of jitter, no design gained over 7% on 8 cores.

**Edges first, with a fixed order of sends, was built** (`319beab`). A strip for another machine is computed on a band, and leaves
before the whole kernel runs. It takes the number that it would have had, and the model's own send then only records it. So the
record no longer depends on placement, which was the first attempt's flaw. Checksums were the same. It lost:

| First pass, s | As built | Edges first |
|---|---|---|
| Six machines of 8 cores | 3.71, 3.47 | 3.95, 3.90 |
| Sixteen of one core | 5.52, 5.74 | 7.31 |

On 8 cores, crossings fell from 2.4 to 1.6 ms of the path. But the threads' work rose by a third, and waiting for a thread and other
work took 1.3 ms more. So the model was about 1 ms too kind, which is more than it promises for any design on those machines.

**Shadows were not built in the engine.** They compute the same bands as edges first. They would also need the neighbours' fixed
fields, and a state of their own in every checkpoint. A program of fixed arithmetic and bytes stood in for them, on ten real machines of
one core. It took 1.06 to 1.19 ms a step in lock step, and 1.66 to 1.84 with a turn of slack and the 2.2 times the work that four bands
cost. Those were four runs each, in turn.

**Interior first was not built.** Cotangents are added to a tile's outer 4 or 5 rows, and spread as far again. Of 22 rows, one side
leaves 13 that need not wait, and two leave 4.

**A skew was not built.** Across a border that stays put, each side needs the other's last turn, so no order of rows takes less than a
crossing a turn. A border that moves would send a tile's fixed fields and snapshots along with it.

## The system's scheduler, and TCP

The mean time from a write to its read, in milliseconds, on the six machines of 8 cores. Each figure is one run.

| Variant | First pass | Reverse |
|---|---|---|
| As built | 1.70, 1.85, 1.65 | 2.59, 2.72, 2.70 |
| Ranks' threads at idle priority | 1.74 | 2.93 |
| As batch threads | 1.93 | 3.02 |
| The same, with slices of 50 ms | 1.72 | 2.50 |
| **The same, at nice 10** | 1.41, 1.42 | 1.89, 1.98 |
| Reno, or Cubic, in place of BBR | 1.59, 1.72 | 2.65, 2.77 |
| No spinning | 1.83 | 2.88 |
| No waiting for company | 1.73 | 2.58 |
| A write after each large message | 1.71 | 2.59 |

At nice 10 the tunnel does get a core sooner, but takes it from a kernel. The sweeps took 11.7 and 12.9 s, where the plain runs that
followed took 11.7 and 11.9. None of these was kept.

## Through the relay

`bench/relay.py` ran 16 of the main job's tiles for 2,400 steps, on idle machines of 8 cores. Each figure is the median of three
ratios, slow over quick, for both sweeps. The aim was 1.25, and the release had 1.56.

| Nodes' addresses | Before the wider first pass | With it |
|---|---|---|
| One each, so that payloads are compressed as on a cluster (two machines) | 1.18, 1.04 | 1.13, 1.09 |
| One for all, as when 1.56 was measured (a different machine for each build) | 1.28 | 1.41 |

Workers that share an address count as near, and compress nothing. So the old figure measured a link of 42 MB/s with plain payloads, and
**by that method the aim is missed**. The first pass alone takes about 1.35 times as long with compression, and 1.7 without.

## What is left

The first pass on 8 cores needs 3 to 3.5 ms a turn for its slowest machine's work, and takes 5.5. Even a free network would save an eighth
of both sweeps. Overlap should pay once tiles are several times as tall as a turn's reach, which 512 ranks on this grid are not.
