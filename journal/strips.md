# Kernels of four steps, in strips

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

**That gain was not seen again on Zen 3.** At `4159d30`, with the new tiles and automatic grouping, the same job took
71.9, 69.1 and 73.7 s against the release's 83.2, 73.1 and 68.5, on a host that kept its cores waiting. The first pass was
14% shorter and the reverse pass no shorter. Noise may explain it, or wider tiles, whose rings overflow that processor's
cache of 512 kB sooner. The next step is to time the two tilings in turn, and then to cut wide adjoints into blocks.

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

## Where the limit is

The core does 3.4 vector operations a cycle, and the momentum loop reaches 3. But the salt's solve runs at the
latency of its divisions, and the adjoint's loops read up to 44 columns of 1 kB, more than the first cache holds.
Patches that give wrong answers bound what is left:

- The copying alone takes 1.2 of the forward kernel's 4.0, and 2.6 of the adjoint's 16.5.
- The adjoint's rings take 1.9 MB, and the second cache has 1. Folding them into 0.4 MB saved 15%.
- Taking out all masks saved nothing.

The prototype, without its new numerics, took 3.8 and 13.1 for four steps on a cached tile, where we take 4.0 and
16.5. Its lead of 1.8 times over the release needs two steps, state in strips and fused halos all at once, and two
steps are too few for a cluster.

What would remove the repeated halo work altogether is an adjoint whose bits do not depend on the tiling: one in
gather form, with an exchange of cotangents. A machine could then run its ranks as one tile, with a period that
suits its placement. That is a second kind of reversal beside the transposed record, and was not attempted.
