# Making the examples fast

The aim was twice the speed of `jax.jit` for each example, small and large. In the first round, seconds are a
gradient's two sweeps. They come from a virtual Xeon that was busy with much other work (load
average 30 to 580 on 32 cores), mostly from one to three runs, so only large differences mean
anything. Each change kept a hash of the misfit and gradients. `docs/performance.md` has the results.

At the start, Ebbtide was this many times as fast as JAX:

| | drifters | groundwater | flood | coupled |
|---|---|---|---|---|
| small | 1.7 | 1.2 | 1.4 | 0.7 |
| large | 0.8 | 6.0 | 1.3 | 1.8 |

## The first round

| Problem, and how it showed | Change | Before | After |
|---|---|---|---|
| The flood's kernels held 2,000 scalar divisions and products: a final `if` in `cbrt` had become a branch. `pow`, `atan2` and, on AVX2, `log` were scalar too | `select_unpredictable`. `Grid.max` lost a pass at the same time | flood small 0.61 | 0.24 |
| Index arithmetic and gathers ran one at a time | Fused, with checks | drifters small 0.102 | 0.093 |
| The same, with exact sums in wide vectors | | groundwater small 0.60 | 0.46 |
| Kernels called `Zip::new` out of line in `modulo` and `sin`, and stalled on its stores | Index the lanes | drifters small 0.093, large 7.6 | 0.041, 4.5 |
| The remainder's division heads a long chain that ends in a gather | Skip it when every lane is within range; round with one instruction | drifters large 4.1 | 3.0 to 3.2 |
| Kernels parted by scatters handed on dozens of arrays of 1.4 MB | Compute pointwise values again | drifters large 5.1, 5.7 | 3.0, 3.2 |
| Empty slots all scatter to index 0, through one chain of stores | Fold a run of equal indices in a register | drifters large 2.8, 2.8 | 2.1, 2.4 |
| First touch of huge pages took 1.1 to 2.1 ns a byte (small pages: 0.4 to 0.5), and the planner charged 0.4 | Charge 1.5 | flood small 0.56, coupled small 0.26 | 0.31, 0.16 to 0.18 |

Computing again gained nothing when first tried (4.11 to 4.10). The numbers in the table come from
switching it off after the remainder was mended.

The last row's "before" is a cold worker in the benchmark, and its "after" a cold process outside
it. When fresh memory happens to be cheap, the new price loses: coupled small took 0.107 with every
state kept in warm memory, and takes 0.122 with repeats. The coastal cases A and B keep their plans.

Not measured alone: sinking work towards its users, row sums eight abreast, clearing only the margin
of a padded array, and a watch for NaNs that does not chain from one vector to the next.

## The second round

This was on a virtual EPYC (Zen 5) at a load average of 50 to 230, where wall times were useless. So
most figures are `perf` samples, of builds that ran side by side, from one to four runs each. Changes
to the engine kept each gradient's checksum, and so did all but the first of those to the examples.
Ebbtide began 1.1 times as fast as JAX on small groundwater, 1.5 on small coupled and 1.4 on large
drifters.

| Problem, and how it showed | Change | Before | After |
|---|---|---|---|
| The ocean's flux had four running cotangents, and the atmosphere sent its poles' edges to itself | Two coefficients, and no message at a pole | coupled small, with the rows below, 0.086 s | 0.060 to 0.068 s |
| The drifters' reverse step interpolated three times, to find who had left | Hand over, then move | drifters large, kernels 31,000 samples | 23,000 |
| An exact sum stored its remainders between passes | Find the range first, then take all slices in registers | 2,048 terms over 1, 60, 150 and 900 powers of two: 1.2, 1.5, 2.1, 24 us | 0.4, 0.5, 0.9, 10 us |
| A rank alone in its group went through the table of open sums | It rounds at once | 48 totals, 2.3 us | not measured alone |
| A mesh's three scatters converted and checked constant indices | Plan them once, and add an element's terms in a register | groundwater small, 32% of the time | 16 to 22% |
| Half of a long scatter's time was one load: the test for padding began at a run's far end | Prefetch, and test forwards | drifters large 20,800 samples | 11,500 |
| Gathers waited for each other, through the register from which the compiler made their mask | A mask made from the indices | drifters large, kernels 53,300 samples | 47,400 (not side by side) |
| Kernels with no layers read cold snapshots | Prefetch 256 elements ahead | coupled small 4,500, drifters large 53,800, flood small 2,340, coupled large 18,700 | 4,080, 49,600, **2,460**, **19,400** |
| Kept tickets are cold when read, and their blocks when taken again | Prefetch both | coupled small, outside kernels, 4,190 | 3,830 |

The kernels' prefetch loses where arrays are warm. It stayed because it helps the cases that were
behind. Not measured alone: reading listed indices a page at a time (each had been a system call), a
vector shortcut for `%`, and a bin for the smallest blocks.

Stacking a mesh's corners for a single scatter (`90321bf`) failed: the scatter gained a little and the
kernel lost more, 2,820 samples in all against 2,610.

Leaving the exact sum's slices to the compiler gave code full of shuffles, at 0.7 to 1.1 us. That is
probably why three grids in one pass failed in the first round. Other forms of a scatter, in ns for
each term of the small mesh: as it was 0.63, converted in batches 0.76, with 32-bit indices 0.44,
ordered to avoid conflicts 0.46, grouped by element 0.31. Scalar loads lost to the processor's
gathers, 0.45 to 0.31.

### On the main job's tiles

128 ranks of the coastal model with halos three cells wide, on 8 threads.

- **Halo copies** took 4.9% as many samples as the kernels, and 4.0% once short rows were copied whole
  after a pass of prefetches (two pairs of runs). Alone and cold, a strip of 16 x 28 x 3 went from 4.6,
  3.3 and 4.9 us (cut, overwrite, add) to 2.5, 2.9 and 3.0. Warm, it gained nothing.
- **Fresh pages** took from under 0.3% to 8% of a run, before and after, so most of the cost seems to be
  the host's, for pages that this virtual machine has not used lately. We first mistook a cheap run
  for a gain. What we could mend was threads meeting in one huge page. In a trial in C, 12 threads
  filled 1.9 GB with 3,300 to 4,000 faults and 0.17 to 0.22 s in the system from one range, and with
  1,236 faults and 0.10 to 0.12 s from a range each.
- **Left alone**: messages and the instruction loop (about 3% together), and checksums (0.4%).

## Checks in kernels

A kernel only notes that some cell is out of range, and the runtime interprets its body for the
message. A checked value is a root of the kernel, like an output, so cells that no output needs are
still computed. A `Check` stays outside kernels, which keeps their bodies pure, and work that can
fail never rises above one: otherwise `bilinear` would report a bad cast in place of its own message.
This costs the drifters a second kernel. With two unrelated errors in one step, a compiled run may
report another one than the interpreter.

## What failed

| Attempt | Without | With |
|---|---|---|
| Convert and check a scatter's indices in batches of 64 | groundwater small 0.395, drifters large 4.1 | 0.391, 4.8 |
| Prefetch a scatter's indices and values | drifters large 2.97, 3.45 | 3.04, 3.16 |
| Two vectors abreast in kernels that gather | drifters large 3.25, small 0.033 | 3.13, 0.036 |
| Three grids in one pass of an exact sum | groundwater small 0.41 | 0.54 |
| Lower LLVM's threshold for vectorising straight code | 328 scalar operations in `cbrt` | 240 |
| Three rewritings of `sin` for AVX2, where it is still scalar | | no change |

## Growth with the model

Ten seas in one stretch took 23 times as long to fuse as one, because the search for a layout is
quadratic up to its cap, and stretches were cut into equal parts of up to 1,200 operations. Cutting
at 400 at most, where the fewest elements cross, gave 5.2 times, and rustc fell from 10.4 to 5.9
times. The coastal model's longest kernel is below that limit. The first form of the benchmark's
sub-steps differed too little and shared kernels (2.8 times in rustc), so it was changed.

Since the kernels were rewritten for several steps between exchanges, fusing ten seas takes 21 to 26 times
as long as one again (1.7 s), though fusing and `rustc` together take 5 to 6 times.

## What is left

- Groundwater, small: kernels are about half, most of it the gathers, and the scatters a fifth.
- Coupled, small: kernels are under half. Sums along rows are 6%, and the rest is spread thin.
- Drifters, large: two ranks have nearly all the work, and every step is repeated, since the planner
  prices fresh pages high.
- Not tried: sums inside kernels, arrays with a short last axis, and touching pages while a job compiles.
