# What holds the reversed step: its rings

## The problem

The reverse pass had gained 1.2 over 0.4.0, and real machines were bound by its work. They have AVX2, and two threads on each core.
A layer of the coastal adjoint took about 450 instructions there, and we took that count for the limit.

| Instructions in a layer of one vector, with AVX2 | Before |
|---|---|
| Arithmetic, where the hand-written adjoint has 156 | 199 |
| Shuffles | 40 |
| Loads, stores and prefetches by themselves | 115 |
| Scalar | 37 |
| Outside the passes | about 55 |

Operation by operation, the excess had three causes. A shifted term was multiplied, shifted and then added, where one multiply-add would do. A cotangent met each of its factors apart, as in `2 * g - g * u`.
And an upwind flux's product was masked twice and added twice. Solves, hoisted maps and the pressure were within four operations of the hand-written ones.

## How it was measured

`bench/stages.rs` now gives each of three steps its own rings, 12 groups wide, as a sweep of two reversed steps and one repeat has. With one step's rings, the second-level cache had hidden the largest cost.
Figures are from a loaded Zen 4, beside a busy sibling, unless they name Zen 3. Equal code agreed within 2%. On Zen 3, 32 copies ran at once on an otherwise idle machine, three times. Its host held back two of those runs.

| Nanoseconds for a group on Zen 3, with assembly | Three runs |
|---|---|
| Three steps' rings | 2,865, 2,896, 2,936 |
| One step's | 2,288, 2,309, 2,369 |
| Every row in one place, and so in the first-level cache | 1,827, 1,810, 2,099 |

**So a third of the adjoint's time is the way of its rows through the caches, and fewer instructions gain little.** A layer reads 32 rows and writes 12.

## What each change gained

| In turn | The coastal adjoint, with AVX2 |
|---|---|
| **Algebra on the cotangents**, below. It takes 24 of the 199 operations away. These two figures are with one step's rings. | 0.95, 0.96 |
| **A stage whose first pass goes up walks its row backwards.** Its addresses had gone down within a vector and up between vectors, which the processor does not foresee. | 0.94; that stage 0.87 |
| **Sums are ordered by stage, and then by row.** The last stage had read three rows only to make a term again. | 0.98 |
| All three, on Zen 3 | 0.89, 0.88, 0.93 |
| All three, with AVX-512 | 0.95 |
| Vectors go through [assembly](own-assembly.md) in pairs only where their lines fit the first-level cache, on Zen 3 | 0.96, 0.97, 1.00 |

Even so, on Zen 3 the adjoint took 2,865, 2,896 and 2,936 ns in assembly, against 2,744, 2,746 and 2,833 with Rust's passes and its lone lines prefetched. So **an adjoint's passes stay in Rust,** in that form.
Those two causes were parted only on Zen 4, where Rust's passes took 0.97, and the prefetches 1.00 to 1.03.

The algebra is three rules. They change a gradient's last bits, in the IR, so the interpreter has the same.

- A cotangent is taken out of the products in a sum (`regroup/products.rs`). Numbers and flat factors are then added outside the passes.
- A choice that sends a product to one side or the other moves to its factor (`regroup/factors.rs`). For an upwind flux that is one `max` or `min`.
- A multiply-add looks through a shift, if the factor is light and the cotangent has several users (`contract.rs`).

A common *factor* is never taken out, since cotangents that cancel would then drop a mark for an infinity. Taking out the cotangent drops one only where the whole slope is zero, as a square in the state does.
The first version [silenced an alarm](bugs/factoring-silenced-an-alarm.md). It also moved a flat factor out of a running sum, and a number into a flat factor. Those saved two operations, and are in the figures above, but were removed.

By themselves the first rule made shallow water's estimate 7% less, and the others changed no estimate by 2%. With the other changes, shallow water's adjoint took 0.89 and the tracers' 0.98.
WENO's took 1.05, because a cell's own terms were added to the sum one by one. That was taken back, and its estimate went from 5,400 to 5,100, where it had been 5,000. Seeds move it by 4%.
A regional model's adjoint takes **1.06** of its earlier time, and its forward step 0.87. Without the forward step's multiply-adds that adjoint takes 0.99, and without the order by stage 1.12. The search gives its kernels few moves.

**A stage writes a result straight to its buffer,** in every turn in which it makes no more groups than are stored, unless the sweep streams. Among two blocks of 181 x 181, copies went from 3.6% of the reverse pass's samples to 1.5%.
The stages then wait for those lines themselves, so the gain is at most 2%. Timed by itself it gained nothing, and [it was deleted](tuning-sweeps.md#earlier-changes-each-by-itself).

## Beside 0.4.0

These are the seconds of the first pass and of the reverse, for a lone block of 181 x 181 x 16 and 1,000 steps. They ran in turn on 8 cores of a Zen 4 that builds kept busy, so they are rough. They include the forward step's gains.

| | 0.4.0 | Now |
|---|---|---|
| AVX2 | 0.86 + 3.76, 1.21 + 3.25, 1.00 + 3.26 | 1.44 + 3.13, 1.36 + 2.98, 1.18 + 2.61 |
| AVX-512 | 0.98 + 3.17, 1.00 + 3.49, 0.81 + 2.80 | 1.34 + 3.19, 1.07 + 2.23, 1.04 + 2.51 |

So the reverse pass has gained 1.1 to 1.3, **where the aim is 2, and this first pass was slower in every pair.** With 64 MiB a rank it was not: 0.95 + 2.73 and 0.79 + 2.85, against 0.97 + 3.54 and 0.90 + 3.92.
So first touches of the default budget's snapshots are the likely cause. The time outside the sweeps, with compiling, was 2.3 to 2.7 s, against 2.8 to 3.0.

## What failed

These were settings or patches in a scratch build.

| Tried | Zen 4 | Zen 3 |
|---|---|---|
| Prefetching every row's next vector, in Rust's passes; in a burst before each pass | 1.18; 1.23 | |
| In assembly, each loop prefetches the rows of the next | 1.04 | 1.01, 1.00, 1.06 |
| Only those that are read; written; used against the walk | 1.01; 1.02; 1.01 | 1.00; 1.02; 0.99 |
| Rows at twice their price; at half; prices for 10 registers | 1.01; 1.00; | 1.01; 1.01; 1.01 |
| A price on rows beyond 14 in a pass, which parts a stage; beyond 10 | 0.99; | 1.02; 0.98 |
| No splitting into short loops | 1.02 | 1.00 |
| Each result written over a row that its stage reads, simulated | 0.97 | 0.96, 0.97, 0.95 |
| Moves of the search that carry the stored values past a node together: estimates for the coastal model, WENO and shallow water | 0.99, 1.01, 0.96 | |
| The test for NaNs as a sum of each column, which the compiler did not vectorise | 3.8% of the samples, from 0.6% | |

So the rows are bound by the caches' bandwidth, and not by their delay. Writing in place was not built. The simulation flatters it, since a real task already writes to the row that was freed last.

Checksums were left alone. They had 2.3% of the samples, at about three times their cost on cached rows, so they mostly wait for lines that a stage needs next.
A state that is made again inside a sweep already has none, and the two sums of a stored one are all that would find its damage.

Sharing a repeated step's pivots or fluxes with the reversed one was not built either. By count each saves three operations, and costs a row written and read, in every second step only.

## What is next

- Only fewer rows, or rows that stay in the second-level cache, can gain much. A turn could take each step over several rows before the next begins, in strips that slant so that they need no margins.
- About 13 more operations could go, by five rules that each gain under 1%: the solves' marks and masks, and sums by parts for a profile that is a straight line.
