# Tracing against taping

## The problem

The reverse pass may cost five forward runs, in 128 MiB a rank. A model can be recorded as it runs,
number by number, on a tape. Or it can be traced once into a program on whole arrays, which is then
differentiated and compiled.

## Measured

One nonlinear diffusion, `u + k u (four neighbours - 4 u)`, on 128 x 128 cells for 200 steps, with
the gradient of `sum(u^2)` by `k`. One thread of a virtual Xeon that was busy with other work. Each
figure is the best of five, and the ranges span three such runs. Compiling is not counted.

| Method | Time | Memory |
|---|---|---|
| Forward only, a plain Rust loop (SSE2) | 2.2 ms | |
| Scalar tape: inlined, 24 bytes an operation, storage reused | 235 to 245 ms | 839 MB |
| Traced, on the array interpreter | 55 to 57 ms | 28 MB |
| Traced, on compiled kernels (AVX-512) | 6.3 to 10.3 ms | 18 MB |

The gradients agreed to 5e-16. The tape costs over a hundred forward runs, and 256 bytes for each
cell and step. Checkpointing would shorten that tape to one step, and so bring it into cache; that
was not measured. It would still not vectorise. The interpreter is about what a tape of whole-array
operations would cost, and misses the limit too.

Tracing also makes a program data. It can be verified, hashed, sized against a budget and sent to a
cluster that trusts no client's binary. The price is that a model must be written for the tracer,
with bounded loops and fixed extents.

## One element type

Integers and truths are stored as doubles, and `DType` says only what they mean. Separate storage
types were not built or measured. They would have multiplied the interpreter's loops, the kernels'
loads and stores, and the formats of messages and snapshots, for arrays that are small or few in an
ocean model: masks, indices and tickets.

What it costs:

- A mask takes 8 bytes a cell instead of 1.
- Integers stop below 2^53. The limit was first 2^53 itself, but 2^53 + 1 rounds to that, and would
  pass the check. Integer arithmetic and narrowing casts are checked, in kernels as in the
  interpreter (`Inst::is_range_checked`).

## One typing rule, and no simplification

`output_types` serves both the builder, which infers with it, and the verifier, which compares with
it. The builder folds nothing, not even `x + 0`: ranks see different constants, and a shortcut taken
on some of them would let the sign of a zero depend on the rank count.

## Elementary functions

The system's library gives different bits on different processors, and a correctly rounded one is
scalar. So `math.rs` uses polynomials and selections only, with no tables in the usual range and no
fused multiply-add. Nanoseconds a value, in a loop over 8 lanes; a hash of the results was the same
in each row.

| | exp | log | tanh | sin | atan2 | pow |
|---|---|---|---|---|---|---|
| SSE2 | 4.7 | 7.8 | 8.1 | 6.2 | 8.7 | 28.8 |
| AVX2 | 2.5 | 3.2 | 4.0 | 2.8 | 4.4 | 14.0 |
| AVX-512 | 1.7 | 1.6 | 2.6 | 1.9 | 2.4 | 8.3 |

Huge angles and remainders need a real branch, so `sin`, `cos` and `modulo` have `_lanes` forms that
take it once for a whole vector.

## Writing halos

Strided copies took 6% of a profile of the main job. A tile's array has often left the core's cache
by the time its halo arrives, and stores that miss wait in turn, whereas loads overlap. Nanoseconds
for one `Update` of a 16 x 34 x 66 array, in the cache / out of it, on a busy machine:

| | Row | Column | Column, adding |
|---|---|---|---|
| No prefetch | 110 / 900 | 200 / 2,100 | 250 / 1,300 |
| Prefetch each line before it is written | 140 / 550 | 220 / 1,250 | 300 / 1,600 |

An addition loads first, and gains nothing, so only overwriting prefetches.

## Indices and integers

Storing them as doubles showed up in profiles of the drifter, mesh and flood examples. Microseconds
for 2,048 elements:

| Operation | Before | After | Change |
|---|---|---|---|
| Gather | 3.0 | 1.4 | One check in the loop, on an index taken from the bits of `i + 2^52` |
| Scatter-add | 3.7 to 4.1 | 1.4 to 1.8 | The same |
| Integer addition | 4.8 | 0.9 | One range check with no early exit |
| Greatest element | 5.4 | 0.9 | 16 lanes, then a search for the last zero if that is the answer |

## A mesh of ten million cells

Tracing the suite's mesh on 512 ranks took 70 s of processor time and 12.5 GiB, and planning it 7 s. We guessed that the partition's trees and repeated lists of labels were to blame. Without them it took 74 s,
on a busier machine, and 11.5 GiB. The aims are 60 s and 8 GiB. Page faults show that half of the memory is the labels with which terms are counted, at 32 bytes for each element of each distinct array.

These single runs, on a loaded machine, reach both aims. The memory includes Python's inputs.

| Change | Tracing, CPU s | Planning | GiB |
|---|---|---|---|
| None | 87 | 7 | 11.6 |
| Labels of constants and of listed reads are worked out when wanted, and METIS cuts all ways at once | 47 | 7 | 9.2 |
| The mesh's own labels are worked out too | 50 | 6 | 7.2 |

The second row's two changes were not timed apart, but bisection had taken about 30 s of the profile. Meshes under two million nodes are still bisected, and so keep their parts and their bits.
A larger one's parts may be 1% over the mean. Triangles on 2.25 million nodes and 64 ranks took 11.9 s and 2.0 GiB to trace, from 14.3 and 3.3, and gave the same misfit.
