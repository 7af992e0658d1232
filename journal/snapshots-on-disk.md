# Blocks' snapshots on disk

## The problem

On 32 machines the main job repeated each step 1.67 times, where one machine needed 1.15. Halos of 16 cells make a state half as large again, so the same budget held 113 snapshots in place of 182.
With `s` snapshots only about `s * s / 2` steps are repeated once, which was 6,500 of the 20,000.

I had expected that the largest box set everyone's snapshots, as in the prototype. It does not, since blocks pool their budgets.

The schedule already had a [level on disk](local-disk.md). But a block drained its queue for each such state, and its caller then wrote it. The planner priced that as if 32 cores stood idle, and chose none.

## The options

These are the planner's counts for the main job, unless they say otherwise.

| | Snapshots in memory | On each disk | Repeats a step |
|---|---|---|---|
| 32 machines, as before | 113 | | 1.67 |
| Each machine follows its own schedule | 113 on average | | No fewer, with equal boxes |
| Every second state is stored (by the formula) | 113 | | 1.33, and 0.5 inside the reversed sweeps |
| The least disk that repeats each step once (by the formula) | 113 | 1.8 GiB | 0.99 |
| **Even stretches of 96 steps, all from disk** | 113 | 3.0 GiB | **0.99** |
| One machine, as before | 182 | | 1.15 |
| **One machine, with the least disk** | 182 | 6.2 GiB | **0.99** |

Between machines the stretches are even, though that takes more disk. There are three reasons.

- A stretch is a whole number of forward and of reversed batches. A short batch costs a crossing, and makes [the packer](wire.md) forget its past.
- A stretch leaves at least a batch of memory spare, so the last repeats of the next one need not wait for the last reversed steps of this one. Stretches that shrink with the free memory have none.
- What lies on disk can outlive an epoch.

The price is that a job which loses a disk in its first pass has nothing in memory to fall back on, and repeats those steps once more than it did before.

## How it works

**Writing** (`blocks/src/shelf.rs`). The block holds the state's fields for one period, in the room of a snapshot that the first pass has yet to store. Each batch of that period gets one job, which
writes its share of the rows. So no job is long, and no lane wants the memory before it has been written. One job for the whole state would hold up its batch, and so the caller's window. Many at once would
all wait for the file's lock.

**The label** (`runtime/src/rank/block/shelf.rs`) has the state's other numbers, the checksums of its bands, and two witnesses: of the state, and of the one before it. It is written once their rounds
have come, so nothing waits for it. Blocks had kept no witnesses with states on disk. Without them, a main job that lies wholly on disk would never compare a repeat with its first pass.

**Reading** is a job for each band, which ranks with the repeats and takes its buffer as they do. The next slot is announced to the disk when this one is queued, which is itself up to 96 batches early.

**The price** (`schedule/src/disk.rs`) is 2 ns of one core for each byte. Beyond 15% of the memory that the budgets leave free, which Linux lets wait for the disk, a byte also takes the disk's time,
less that of the steps which it hides behind. Both figures are estimates.
