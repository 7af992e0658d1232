# The work outside kernels

## The problem

In the main job a sixth of the threads' time was outside kernels, and with small ranks two thirds.
A tile sent 32 messages for an exchange. Each had a slice, a send, a post, a wait, an update and two
tickets. In a profile of small ranks, the hot instructions were nearly all loads of something cold:
an instruction, a constant's array, a request or a payload's header.

Every time below is from a shared AMD machine with 14 to 250 runnable threads on its 32 cores. Seconds
varied threefold from run to run, so only shares within one run mean much.

## Where to join messages

| Option | Why not, or why |
|---|---|
| In `Grid`, while tracing | Not built. It serves no hand-written model, and a field with no derivative would gain one from its company. |
| In the mailbox, by delivering several at once | Not built. It saves a lock and a wake-up, and keeps the rest. |
| Only between ranks of one worker | Not built. The record would depend on placement, which a recovery changes. |
| **A pass over all ranks, after fusion** | It sees which messages have adjoints, and leaves every addition in its order. |

Only the sender's side needs a condition. Messages with no wait between their sends all exist once
any does, so the receiver can take them together wherever it first waits.

A bundle has the layers of its largest part, since compression predicts a layer from those above.
On three workers the coastal model's kept payloads took 155.9 MB, against 163.9 without bundles.

## Copies

Lowering joins a chain of updates into one instruction, and reads each part from the array that it
was sliced from. A halo's element is then copied twice, as it was before bundles.

We guessed that one prefetching pass over a field would speed up its halos. It did not. In
microseconds for three fields of 16 x 38 x 72, in a trial program with a copy for a kernel:

| Order | Fill, cold | Fill, warm | Pack |
|---|---|---|---|
| Strip by strip, no prefetch | 36.5 | 8.9 | 10.9 |
| Prefetch each strip, then copy it, as before | 44.2 | 12.4 | 14.2 |
| Prefetch all strips, then copy | 40.8 | 13.1 | 14.9 |
| Layer by layer over all strips | 36.5 | 10.6 | 9.5 |
| Layer by layer, prefetching one ahead | 32.8 | 9.8 | 8.5 |
| Strip by strip, prefetching one layer ahead | 34.8 | 9.7 | 9.6 |
| The same, three layers ahead | 32.0 | 9.3 | 10.4 |

The product goes strip by strip, two layers ahead. A cold fill costs about 4 ns for each line, whatever
the order. To go further, a kernel would have to read its halos from the messages as it reads its rows.

## Small instructions

A post and its wait are one instruction, constant peers and tags are in the instruction, and a run of
scalar arithmetic works in registers. If that run meets a NaN or an error, the plain instructions run
in its place, so reports are unchanged. Scalars inside `Array` itself were not built: kernels may read
past an array's ends.

## The result

The share outside kernels, on one thread, three runs in turn with ecb15ab, of the same traced programs.
Every checksum was unchanged. The later build also has other kernels.

| Model | ecb15ab | After |
|---|---|---|
| Coastal, 330 x 160 x 16 on 25 ranks | 17.7, 15.9, 14.2% | 14.0, 14.2, 10.3% |
| Coastal, 128 x 128 x 4 on 64 ranks | 63.0, 62.1, 66.7% | 57.4, 55.5, 58.3% |
| Flood, 96 x 192 on 16 ranks | 54.6, 56.8, 54.7% | 48.5, 47.8, 48.5% |
| Groundwater on 16 ranks | 76.3, 75.5, 74.9% | 73.6, 73.4, 76.3% |

With the same kernels, bundles and joined copies alone took the first row from 15.4% to 13.2 and 12.4%,
and the second from 61.7% to 52.0 and 54.0%. `bench/overhead.py` measures those two rows.

Planning 512 small ranks without kernels took 4.7 s of processor time, against 3.8, in one run each.
The fullest rank of the first row held 120.0 MB on two nodes, against 120.8.

## What was left alone

With the main job's tiles, as shares of all samples: checksums 0.5%, the pool 0.5%, exact sums 0.1%,
and the clock under 0.1%. The zeros that gauges add in reverse are shared planes, read inside a kernel.
First touch was 0.2 to 2.8% of these short runs. With small ranks the profile is now flat.
A model that exchanges one field, or does so in an inner loop, has nothing to bundle.
