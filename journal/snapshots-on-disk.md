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

Between machines the stretches were made even, though that takes more disk. There are three reasons.

- A stretch is a whole number of forward and of reversed batches. A short batch costs a crossing, and makes [the packer](wire.md) forget its past.
- A stretch begins between two batches, since a loop's first step now has a multiple of 8 for its number. Repeats that need the network then cross six times in 48 steps, and not seven.
- What lies on disk can outlive an epoch.

With room for every box to grow by 1.7 as cuts slide, the budget holds only 50 snapshots. Stretches then have 48 steps, and a machine writes 5.8 GB into slots of 9.6 GiB. I first left a batch of
snapshots spare, so that the last repeats of a stretch would not wait for the last reversed steps of the one before. That halved those stretches. The account already has more than that for the queue and
for checkpoints, which repeats may use, so now only one is left.

The price is that a job which loses a disk in its first pass has nothing in memory to fall back on, and repeats those steps once more than it did before.

## How it works

**Writing** (`blocks/src/shelf.rs`). The block holds the state's fields for one period, in the room of a snapshot that the first pass has yet to store. Each batch of that period writes
its share of the rows. So no job is long, and no lane wants the memory before it has been written. One job for the whole state would hold up its batch, and so the caller's window. Many at once would
all wait for the file's lock.

**The label** (`runtime/src/rank/block/shelf.rs`) has the state's other numbers, the checksums of its bands, and two witnesses: of the state, and of the one before it. It is written once their rounds
have come, so nothing waits for it. Blocks had kept no witnesses with states on disk. Without them, a main job that lies wholly on disk would never compare a repeat with its first pass.

**Reading** is a job for each band, which ranks with the repeats and takes its buffer as they do. The next slot is announced to the disk when this one is queued, which is itself up to 96 batches early.

**The price** (`schedule/src/disk.rs`) is 2 ns of one core for each byte. Beyond 15% of the memory that the budgets leave free, which Linux lets wait for the disk, a byte also takes the disk's time,
less that of the steps which it hides behind. Both figures are estimates.

**Reading ahead.** Several blocks read each state one stretch earlier than its repeats need it, if the stretch leaves a snapshot spare. That is for cuts that slide: the state may lie on machines that have
no cells any more, and must then cross the network. Its gain was not measured.

## What it gains

These are the coastal model's first pass + reverse in seconds, in three turns on an idle virtual machine of 32 cores with AVX2. Four nodes of 8 threads shared 362 x 362 x 16 cells, behind relays that
added 0.6 ms each way. The job had 4,000 steps and 67 MiB for each of 64 ranks, so that its repeats were about those of the main job. Its checksum did not change.

| | Repeats a step | First turn | Second | Third |
|---|---|---|---|---|
| No snapshots on disk | 1.54 | 6.33 + 19.75 | 5.79 + 18.21 | 6.58 + 21.41 |
| **Stretches of 48 steps from disk** | 0.98 | 7.05 + 18.25 | 5.90 + 15.83 | 5.96 + 19.21 |

So the reverse pass gained 1.08 to 1.15. The first pass lost 11% and 2%, and once gained 9%. The system's cache held all the snapshots. **No job was timed on a disk that had to keep up.**

## On real machines

With stretches of about 50 steps, the snapshots took a fifth of the first pass's processor time on 32 machines, and the log 8%. Fresh pages of the system's cache cost 6 ns a byte there, which is three
times my estimate. A step took 2.6 to 3.1 ms, against 1.7 to 2.1 in a plain forward run. Lanes also waited for writes, since they took a state's buffers as soon as its last job was *queued*.

These changes followed. None has been timed.

- Stretches store [every second state](every-second-state.md), and so are twice as long. They are now whole reversed batches long, but need not be whole forward ones.
- Only the groups that are right go to disk. By their areas that is a fifth less.
- Each band of 256 KiB is a job. Those jobs follow one another, as the log's do, and go by their age. At first they came after all lanes of the first pass, and [then set its pace](beyond-a-lone-box.md).
- A forward step takes a buffer that is being written only if memory has no other.

## The caller's waits

A temporary line noted each wait of one block's caller, in a job of 2,400 steps on four nodes with 48 snapshots on disk and checkpoints on. Between the turn and the last step, the queue was 96 batches deep
at every wait, and was still 94 deep after it in the mean. A stretch of the main job has 29 batches, so its repeats are queued three stretches before they are wanted. What holds them back is memory:
with 113 snapshots and stretches of 96, they can lead the adjoint by 17 steps, and by what the account has spare. That was worked out, and not traced.

A checkpoint in reverse used to take checksums of all the states that were left of its stretch, in one batch of the adjoint. That is 48 states in the mean, or 0.7 GB on each machine. If a stretch's last
state has a witness from the first pass, it vouches for those that it was made from, and only the first is now read (`Chain` in `rank/witnesses.rs`). That was not timed.

## What was not kept

- **Repeats that need the network, before the adjoint.** Four blocks with `--disk 0` behind far relays took 5.43, 5.33 and 5.98 s in reverse, against 5.32, 5.11 and 5.71 with those repeats last. To rank
  them *with* the adjoint would change next to nothing: among equals the oldest job goes first, and a stretch's repeats are queued after the adjoint beside which they run. Those blocks kept their cores
  busy, so machines that mostly wait may differ.
- **Each machine's own schedule** has nothing left to gain, since no schedule repeats a step less than once.

## What is next

1. Time the first pass on real disks. A machine writes its log and its snapshots at once, and Linux holds a writer back once about 15% of the free memory waits for the disk. The log gives up on a slow
   disk, but snapshots do not.
2. Room for sliding cuts is taken from the snapshots, and so shortens the stretches. A slot on disk is as long as the largest box, and the plan counts all of it against the disk's room, though the file
   has holes. Slots that are dealt out as they are written would not.
3. Packing a state as a checkpoint is packed would halve its bytes. Writing past the system's cache would spare its fresh pages. The planner still prices those at 1.5 ns a byte.
4. A job that is short enough to repeat each step once from memory has stretches that shrink, and end inside batches.
5. A reversed step that writes or checks a total, such as a gradient for the tide, still [waits for it](sums.md). The coastal model's usual gradient has none.
6. A block that loses a state makes all blocks do without it. With their logs, only that block would have to repeat more.
