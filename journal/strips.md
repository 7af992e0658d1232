# Kernels of four steps, in strips

Strips have since been [deleted](what-blocks-replaced.md#strips-are-gone).

## The problem

A cluster wants few exchanges, and one machine wants little traffic to memory. Both call for groups of
three or four steps. But the adjoint of four was cut into three kernels, which took three times as long
for a step. A prototype had also shown that rows in strips, with peeled end layers, beat our kernels.

Unless said, times are nanoseconds for a step of one of a tile's own cells, forward and adjoint, on Zen 5
with AVX-512. Eight threads each went round 16 tiles, and the variants took turns in one process. The
machine was loaded by other work throughout, at 20 to 150, so compare only within a table.

## Where the layout lives

| Option | Outcome |
|---|---|
| State stays in strips between kernels, as in the prototype | Not built. A halo's columns then touch nearly every line of an array, so packing and filling must move into the kernel, and the loop's body must be rotated. |
| Arrays stay dense, and the kernel reads them where they lie | Built: it is the old emitter, with the new search and peeling. It stays for light kernels. |
| **Arrays stay dense, and the kernel copies rows into strips** | Chosen for heavy kernels. |

| | Forward | Adjoint | Fusing and `rustc`, s |
|---|---|---|---|
| Two steps, direct, nearly as released | 5.19 | 18.9 | 3.2 |
| Two steps, direct, peeled, with an aligned stack | 4.85 | 18.3 | 3.2 |
| Four steps, direct | 5.10 | 20.4 | 5.9 |
| Four steps, in strips | 5.25 | 19.9 | 3.4 |

So strips are no faster than direct rows. What they gain is lost in copying. They were kept because every
step then has the same text (46 distinct stages served 119 uses), and because a wide tile can go in blocks.
For two steps they lose (6.33 and 20.5, against 5.09 and 19.2), hence the threshold.

**A step in a group of four costs about what it did in a group of two, and no less.** The group computes
1.38 times its own cells, against 1.2. The gain is elsewhere: half the messages, snapshots and crossings, and
0.98 repeats a step for the main job in place of 1.21.

## Two, three or four steps

The main job's grid for 1,200 steps with 44 MiB a rank, on an idle 32-core Zen 3 with AVX2. Both sweeps, in
seconds, three runs in turn. The later commit is `5a40452` before its rebase, whose threshold (64) probably left three steps
out of strips.

| ecb15ab | Two steps | Three | Four |
|---|---|---|---|
| 78.8, 63.5, 56.9 | 70.4, 62.7, 57.6 | 68.3, 64.0, 60.8 | 57.0, 51.4, 53.4 |

On Zen 5, with both in strips, three steps took 5.48 and 19.8 where four took 5.07 and 20.5. A cluster
preferred four by about 14%, in one run of each. So four.

That gain was not seen again on Zen 3 at `4159d30`, whose tiles were 80 cells wide with their halos. The same job took
71.9, 69.1 and 73.7 s against the release's 83.2, 73.1 and 68.5, on a host that kept its cores waiting.

## What was tried

| Change | Result | Kept |
|---|---|---|
| `array::from_fn` and `for_each` in the copying | They were not inlined across code units: 8.5 and 33 | no |
| A local that makes the stack aligned, since spilled vectors straddled lines | With peeling, 4% and 2% | yes |
| Like nodes are stored together in the search | Steps get equal stages | yes |
| Five times the search's effort | The same layout | no |
| Cheaper rings and dearer values between passes in the cost model | Adjoint 16.6 to 16.0 | yes |
| A price for crowding the first-level cache, five settings | Adjoint 2 to 11% slower | no |
| Two or three vectors abreast in every light solve | Forward 4.63 to 4.32, adjoint 16.8 to 17.8 | only in stages of three passes or fewer |
| Prefetching as late as possible, and not a turn ahead | No difference that we could measure | yes: stages that have not begun now prefetch too |
| No prefetching | 20 to 30% and 15% slower | no |
| Prefetching to the first level inside the copying, four ways | No gain | no |
| Frames of exactly 64 columns, so that the copying is aligned | The copying alone, 1.50 to 1.30 | no rule for it |
| Stages of their own for work on one layer of a ring | 2%, within the noise | no |

## A second attempt, on a machine of its own

An 8-core Zen 5 ran nothing else, but shared its host. Single runs lay between about 4 and 7 ns forward, and between 16 and
26 in the adjoint, even on one thread: probably by whether the other thread of each core was busy. So these are medians of
9 to 13 ratios, of variants that took turns in one process. The first table is against a frame of 35 x 80.

| Change | Forward | Adjoint | Kept |
|---|---|---|---|
| Frames 40, 48 and 56 wide, for the same own cells | 1.16, 1.07, 1.03 | 1.16, 1.05, 1.01 | no |
| **Frames 64 wide**, which transpose in one block | 0.89 to 0.95 | 0.94 to 0.96 | yes |
| **One cursor that prefetches the next copies**, in place of a plan made while compiling | 1.01 | 1.00 | yes: it is less code |
| Each stage takes 2 or 4 rows at a turn (`0bda5ef`) | 1.09, 1.19 | 1.01, 1.06 | no |
| Each step's stages take 4 or 8 rows at a turn | 1.04, 1.00 | 1.04, 1.17 | no |

The guess behind the last two was that a turn touches more rows than the second cache holds, so that several rows at a turn would
reuse them. But the rings grow, and that cost more. The variants of the first of those rows also gave wrong bits, for
[a reason of their own](bugs/wrong-bits-in-a-trial-of-strips.md). The rest are against frames of 64:

| Change | Forward | Adjoint | Kept |
|---|---|---|---|
| Prefetching rows of rings that have lain unused for 1.5, 1 or 0.5 turns (`1685690`) | 1.01, 1.09, 1.35 | 1.05, 1.12, 1.26 | no |
| **Work on single layers in stages of its own**: the adjoint's first step runs 9 rows ahead, not 12 | 1.00 | 0.97 | yes |
| Those stages split further by how far ahead they must run | 0.98 | 1.00 | no |
| Other prices for rings in the search, five settings | 0.96 to 1.00 | 0.98 to 1.04 | no |
| Streaming stores for the outputs | 0.99 to 1.05 | 0.97 to 1.02 | no |
| Prefetching twice as far or as fast, or with other hints | 1.00 to 1.10 | 1.01 to 1.03 | no |
| Contracting every multiply and add, which changes bits | 1.02 | 0.98 | no |
| Tuning for `znver5` | 0.98 | 1.00 | no |
| Working memory in huge pages | 0.98 to 1.01 | 0.98 to 1.00 | no |

Together the kept changes take 0.90 and 0.93 of the time. In whole gradients, streaming stores and flushing subnormal numbers
to zero made no difference that showed above the noise.

## Where the limit is

Patches that give wrong answers bound what is left, for frames of 64:

| Taken out, one after another | Forward | Adjoint |
|---|---|---|
| All copying and prefetching | 0.74 | 0.81 |
| The rings' misses in the second cache | 0.67 | 0.61 |
| Their misses in the first | 0.63 | 0.58 |
| Divisions and roots | 0.58 | 0.55 |

So even with no memory at all, these kernels would be only 1.7 times as fast, and every attempt on the misses above made things
worse. Packing and filling halos inside the kernel was not built. They are 12% of a forward pass and 7% of the reverse pass, and the
copies themselves would remain. We had guessed that they also bring 32 cores to the limit of memory's bandwidth, but the passes
keep the same ratio there as on 8 cores. The prototype's lead of 1.8 times over the release needs two steps, state in strips and
fused halos all at once, and two steps are too few for a cluster.

The whole main job took 337 s against the release's 400 on Zen 5, in one run each. On Zen 3, 2,400 steps of its grid were 1.31, 1.23 and 1.14 times as fast in
the sweeps, and 2.2 times as fast as the expert. That expert was built with clang 15 and another build of Enzyme, which was about 1.3 times
slower on a small case, so the true ratio is probably under 2. The aim was 4.

What would remove the repeated halo work altogether is an adjoint whose bits do not depend on the tiling: one in
gather form, with an exchange of cotangents. A machine could then run its ranks as one tile, with a period that
suits its placement. That is a second kind of reversal beside the transposed record, and was not attempted.
