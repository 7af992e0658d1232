# A very small constant over an input had no slope

**How it showed.** `1e-200 / x` had a slope of 0 at 2, for -2.5e-201. **Found by** the developer who listed [the shortcuts' conditions](../shortcuts.md).

**Cause.** The rule for `c / x` squares the quotient and then divides by `c`, which saves a division in each cell. The square underflowed, and for a
constant of 1e200 it would overflow.

**Fix.** Only constants between 1e-50 and 1e50 take that shortcut.

**Test.** `a_constant_of_any_size_may_be_divided` in `crates/adjoint/tests/gradients/edges.rs`. Other constants cost that division.
