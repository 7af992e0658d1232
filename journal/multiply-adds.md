# Multiply-adds

## The problem

A hand-written sweep of the coastal model gained about 8% from multiply-adds, and from pivots that are quotients of minors. Here the interpreter must define the bits, on any processor and for any count of ranks, and a solve must take any system.

## The options

The generated stages of the coastal model were patched, and took turns on cached rows on a loaded Zen 5. Figures are medians of ratios to the unpatched stages, forward and adjoint.
Equal code differed by up to 2%, and an earlier trial with AVX2 differed from this one by up to 6%.

| | AVX-512 | AVX2 |
|---|---|---|
| **The three differences of a solve** | **0.99, 0.98** | **0.93, 0.94** |
| Every product with one user, outside solves | 1.02, 0.99 | 0.99, 0.96 |
| Both | 1.00, 0.98 | 0.96, 0.91 |
| The first, with pivots from unscaled minors, which overflow | 0.98, 0.97 | 0.98, 0.93 |
| The first, with minors scaled by a power of two in each layer | 1.03, 0.97 | 1.01, 0.95 |

In the earlier trial the first row was 0.96 and 0.98.

**Solves have multiply-adds.** They shorten the chains for which each layer waits. They are part of one operation's definition, so no pass and no count of ranks can change them.

**Other products do not.** The forward step gains nothing. Whether a product has one user also depends on what else a rank computes, so such a rule could give other bits on other counts of ranks.
The adjoint is free of that promise, and on blocks it has [since been given them](fewer-instructions.md).

**Pivots do not come from minors.** Scaling them safely takes four more operations in each layer, which cost all that the shorter chain gains.

## Without the instruction

`math::mul_add_lanes` splits the product exactly, and rounds the low part of the sum to odd. Near overflow and underflow it uses whole numbers of 128 bits. A test holds it against the standard library, on ties and at both ends of the range.
With SSE2 the coastal model's kernels take 4.7 times as long as in 0.4.0, by samples of one gradient on 96 x 96 x 16 cells. That is the price of the same bits everywhere.

## What is next

`schedule/cycles.rs` still prices a solve's chains as products and sums, as it did in these trials. With the shorter chains, fewer vectors abreast may do.
