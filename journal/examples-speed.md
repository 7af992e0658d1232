# Making the examples fast

The aim was twice the speed of `jax.jit` for each example, small and large. Seconds below are a
gradient's two sweeps. They come from a virtual Xeon that was busy with much other work (load
average 30 to 580 on 32 cores), mostly from one to three runs, so only large differences mean
anything. Each change kept a hash of the misfit and gradients. `docs/performance.md` has the results.

At the start, Ebbtide was this many times as fast as JAX:

| | drifters | groundwater | flood | coupled |
|---|---|---|---|---|
| small | 1.7 | 1.2 | 1.4 | 0.7 |
| large | 0.8 | 6.0 | 1.3 | 1.8 |

## What worked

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

## What is left

- Groundwater, small: scatters are 28% and exact sums 10%. JAX's dot products are not exact.
- Coupled, small: about 40% is kernels, of which the adjoint reads and writes four running
  cotangents; the rest is spread over messages to itself, one-term exact sums and the pool. Outputs
  that overwrite their inputs would help, but a kernel may have to run twice on those inputs.
- Not tried: sums inside kernels, arrays with a short last axis, and the 30 to 50 ms that a small job
  waits outside its sweeps.
