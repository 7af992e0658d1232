# A product that underflowed lost its slopes

**How it showed.** `prod([5e-324, 0.3])` had a slope of 0 for its first factor, and not 0.3. The edge of a spreading tracer has such numbers.
**Found by** the developer who listed [the shortcuts' conditions](../shortcuts.md).

**Cause.** The product of the others was the whole product, divided by one factor. Only an exact zero was kept out of it.

**Fix.** The smallest factor is kept out, whether it is zero or not.

**Test.** `a_product_may_underflow_though_a_slope_does_not` in `crates/adjoint/tests/gradients/edges.rs`.

**Cost.** The rule has a running sum and a reduction more, which was not timed. The last bits of a product's slopes may change.
