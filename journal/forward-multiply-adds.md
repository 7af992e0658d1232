# Multiply-adds in the forward step

They were built, and [removed again](#why-they-are-out-again).

## The problem

The coastal model's forward step had 117 operations a layer, and a hand-written one 95. [Earlier work](fewer-instructions.md) left them, to keep a block's forward bits equal to those of plain ranks.

## The options

1. **Contract on every rank.** Only a product with one use can safely lose its rounding. On plain ranks the uses depend on the tile: grouped steps drop exchanges, and rank 0 records more. So the bits would depend on the rank count. Not built.
2. **Contract while tracing.** Every proof, tangent and derivative would have to see through the new operation, and no model would have NumPy's bits. Not built.
3. **Contract each of a block's sweeps by its own uses.** The first pass and the repeats [then differed](narrow-rows.md#what-failed).
4. **Choose once, on the traced whole-grid program.** This was built, in `adjoint/src/unrounded.rs`.

The choice is a mark on a sum, which follows it through each copy that the emitter makes. The rules for derivatives still see a product and a sum, so roots, kinks and infinities are found as before. The marks become multiply-adds once a
phase has its reverse. A reverse step therefore takes the branches that the forward one took, and a plain run has a gradient's bits. For that, a product that a gradient would take for a power is never chosen.

A tangent's program has further uses of some values, so its state may differ from a plain run's by rounding. The lift's own test runs the whole-grid program as a plain rank, and still compares bits. So does a program with the note `AS_WRITTEN`.

## What it gains

| On cached rows, with AVX2 | Alone on a core | Beside a busy sibling |
|---|---|---|
| The forward step, Zen 4 | 0.96 | 0.95 |
| Its main loop, Zen 3 | 0.88 | 0.92 |

It takes out 17 operations a layer, but the Rust compiler then spilled more, and the instructions fell by only 8. [Assembly](own-assembly.md) gets the rest.

## What was left out

- **Reordering sums** would save two more operations a layer, and taking a factor of a quarter into a multiply-add two more. That is 2% of the instructions, and the first breaks compensated sums.
- **Products with two uses**, such as fluxes. A cell and its neighbour would no longer see the same flux.
- **A difference of two products, and a sum that is tested.** These cost the coastal model one operation. Without the rule, a lake at rest starts to move, and `sqrt(b * b - c * d)` can become NaN.

## Why they are out again

They are in the commit "Make multiply-adds in a block's forward step". A tester then wrote a lake at rest as `u - c * east + c * here`, and in two other ways. Each is exactly zero as written, and was 1e-16 on a block.
With an upwind tie, the gradient went from 0 to 15.2 and nothing said so. The rule above knew only a direct difference of two products. Whether two products will cancel is a fact about the data, so any such rule
guesses. **The forward step therefore rounds as it is written,** and has the bits of plain ranks again. The figures of [assembly](own-assembly.md) were taken with these multiply-adds.
