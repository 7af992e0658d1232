# Several blocks

## The problem

One block had one machine. Several must give its bits, share nothing but messages, and hide a crossing of milliseconds behind sweeps that take about as long.

## The shape

1. **Cut the differentiated program into ranks with sends and receives.** Not built. A sweep is found only at run time, so the compiler cannot know its halos, and each new division would need compiling again.
2. **Every block walks the same program, and only fields are divided.** Chosen. Each stored field knows how deep its halo is, and each sweep how far it reaches, so both ends of a border work out
   the same messages without asking. A digest of all sweeps so far travels in each. It has already caught a real divergence after a resumption.

Its price is that sums and gauges must reach every block. They go up and down a tree once in 16 steps, and their users now lag by 64 steps, where 12 had done.

I did not build thin rims, which had cost the prototype a fifth more work. A patch of border is a task among the tiles, and only the tiles beside it wait. With two tiles a thread that can hide a crossing of half a sweep.

## Bytes

A block of a 32nd of the main grid has 260 kB of border for each cell of depth, and a step reaches one cell. Call 20,000 of those a unit, which is 5.2 GB. By count:

| The states' halos for the adjoint | First pass | Repeats | Reverse | Cost |
|---|---|---|---|---|
| Fetched when they are needed | 1 | 1.5 | about 5 | |
| Computed by the forward sweeps | 1 | 1.5 | 1.2 | 9 to 19% more forward work |
| The same, and repeats read the first pass's halos from disk (chosen) | 1 | about 0.2 | 1.2 | Also one unit of disk |

The first row is what the engine falls back to, and was not timed. Packing takes an element to 3.4 to 3.8 bytes forward, and about 5 in reverse. I had hoped for the 2.4 of plain ranks' old trials,
whose strips were two steps apart, and not eight. With its copying it took about 5% of the samples in a profile of four blocks.

Halos of 8 cells leave the main job 144 snapshots on 32 blocks, 85 on 256 and 56 on 512, where one block has 182. At first 32 had only 123, and 512 were refused, since every block held whole inputs, masks and gradients.

## The question for real machines

Earlier machines' links carried 110 to 245 MB/s, and each byte took 3 to 8 ns of their cores. A relay on one machine has neither cost. So do blocks beat plain ranks on real links at all, and which of packing,
kept halos, longer sweeps and smaller patches pay there? Nine machines are the fewest that give one block four neighbours.

**They do not yet.** The job was 544 x 544 x 16 cells for 4,000 steps, with 144 ranks of 64 MiB, which gives nine machines each a 32nd of the main grid. The machines had 8 Zen 5 cores, and a least round trip of 2 to 3 ms.
Their hosts were busy, so small differences mean nothing. All runs on blocks had one checksum, also those that were restarted. Their gradient was not compared with the release's there. Times are first pass + reverse, in seconds.

| The first set of machines, at 83e1d4ce | |
|---|---|
| Release 0.2.0 | 8.8 + 20.5, 6.7 + 15.9, 7.9 + 23.2 |
| Blocks, each run with one move to "faster" machines | 9.3 + 31.2, 7.5 + 36.4, 9.7 + 40.3 |
| One patch for each border | 9.5 + 39.9 |
| That, with sweeps of 6 and 4 steps | 8.4 + 40.3, 7.1 + 38.1 |
| That, with a sweep more in flight and three tiles a thread | 6.2 + 38.2 |

I blamed bytes, and then latency, and was wrong about the larger part. A block sent only about 45 MB/s. A log of the sweeps showed 1,653 of **one** repeated step, each between two reversed ones. Among its optimal
strides, the schedule takes the one that stores every other state, which suits a plain rank's cache. On blocks each such step was an exchange five cells deep, with no history to pack it by. The longest optimal stride repeats no more.

| The second set, with long runs, kept halos, sweeps of 8 and 4 steps, and no moves for speed | Blocks | Release 0.2.0 |
|---|---|---|
| Nine machines, one of them at a third of its speed; patches of 64 cells | 13.9 + 28.9, 13.7 + 37.0 | 9.4 + 24.6, 7.5 + 18.6 |
| There: one patch a border and a sweep more in flight; sweeps of 4 and 2; nothing kept | 8.9 + 28.2; 12.4 + 31.1; 9.3 + 33.1 | |
| **The other eight, in turn, as now built** | 11.2 + 40.9, 7.4 + 23.7, 9.2 + 21.5 | 9.7 + 22.3, 7.8 + 18.1, 8.7 + 19.3 |
| With patches of 64 cells | 8.7 + 21.0 | |
| With sweeps of 4 and 2 steps | 9.6 + 19.6 | |
| With nothing kept | 5.6 + 26.8 | |
| With nothing packed | 9.2 + 20.3 | |

So the last two pairs have blocks 9 and 17% slower in their whole wait, and the first 58%. No variant but keeping stands out from the noise. Large patches were taken since they halved the threads' time on borders, from 14 s to 7.
The longer sweeps have not shown that they pay for their memory.

## What is left

- Threads were busy for only 13 of those 30 s. [A trace](where-blocks-wait.md) later showed why.
- One block may have lost by these changes. On 32 Zen 3 cores, 2,400 steps reversed in 49 to 53 s before them, and in 55 to 60 s at 1958c65b, while the release took 70 to 79 s and 69 to 82 s. The long runs [were not the cause](narrow-rows.md#the-seeming-regression).

## The design in brief, as of 0.3.0

The whole-grid program is differentiated as one rank with no messages, and the plain interpreter
defines its bits. One thread walks it through the usual schedule, but only queues the work on
fields. Every four steps, or two in reverse, the queue becomes a *sweep*.

A sweep is a wavefront of the kernels' row stages. Each *task* takes one tile through it, reads its
margin where that lies, and computes the margin again. It waits only for its neighbours in the sweep
before. A field is stored only if the program or a snapshot still holds it, so the others never
leave the cache. Sums over cells are exact in both sweeps, and gauges' cotangents are added in the
gauges' order.

A block computes the cells within three halos of those near water. That is all that a proved model's
results depend on, in either sweep.

All blocks walk the same program through the same schedule, and share nothing but these messages.
Each carries a digest of the sweeps so far, so blocks that fall out of step stop.

| Message | How it travels |
|---|---|
| Halos | Before a sweep, each block is sent the cells that it lacks of the fields that the sweep reads. Only the tiles at that border wait for them. Between machines they are packed without loss, and sweeps have twice the steps if there is memory for that. |
| Halos in reverse | Owners send copies of their cotangents in the same way, and each block adds up its own cells' terms. These are not the literal transposes that plain ranks replay. The forward sweeps compute the states' halos that the adjoint needs. |
| Sums and gauges | Once in 16 steps or sooner, each block sends one message up a tree, and takes its children's in any order. The result comes back to all, so each finds the gauges' cotangents by itself. |
| Records and gradients | Each block sends its own cells to the first. |

Between machines, a block writes the halos of a loop's states to disk behind its work, and repeated
steps read them back. They are not packed there, and share the disk as kept payloads do. Once any
block lacks room, or has a disk that takes under 100 MB/s, all stop keeping more. Outside the
budget, a block holds the last six halos of each border, by which it packs the next, and up to four
that are yet to be written.
