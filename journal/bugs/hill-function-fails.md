# A Hill function failed the gradient at zero

**How it showed.** `1 / (1 + (K / x)**2)` and `tanh(-log(x))` failed at `x = 0`, where their slopes are 0. 282d52d gave 0. **Found by** a tester of the
[marks for infinities](infinity-on-the-way.md), which caused it.

**Cause.** A mark did not know the order of its infinity. `1 / (1 + K / x)` has a slope of `1 / K`, and its square has none.

| Option | Outcome |
|---|---|
| Drop the mark at a power above 1, on its way back | A root further on may be out of sight, in the next step. The slope would then be 0 for `1 / K`. |
| Work out orders while compiling | Any root close by would lower the bound in every cell, as in `x * sqrt(depth)`, and an exponent may be data. |
| **Work them out for each cell, in the reverse step** | Chosen. |

**Fix.** `orders.rs` bounds from below how fast each value moves, from 16 operations back. No mark is given where the result's order is above 1. Code for
that is written only where a pole passes through a power, a root, a product or an exponential. It is a selection on the mark, so a quick kernel leaves it out.

**A second bug.** A zero of an order below 1 that an infinity had made, such as `1 / sqrt(1 + 1 / x)` or `1 / log(x)`, got no mark if it was then squared. The
slope was 0 with no kink, also at 282d52d. It now counts a kink, as `sqrt(x)**2` does. **Found by** a developer, while checking the proof.

**What failed.** At first an infinite order meant both a constant and `exp(1 / x)`, so a logarithm of the latter was proved flat. A tester of the fix found that, and that the zero `exp(-1 / x)` dropped a
logarithm's mark, as it had before.

**Evidence.** 4,000 random formulas in `x` were drawn, and 1,589 had a finite value at 0. Their slopes were held against differences with 260 digits.

| | Before | After |
|---|---|---|
| Right | 896 | 1,084 |
| Failed, with a slope that is not 0 | 442 | 431 |
| Failed, with a slope of 0 | 191 | 11 |
| Another slope, with a kink | 22 | 37 |
| Another slope, with none | 38 | 26 |

The last 26 hold a tie in a maximum or a minimum, or a logarithm so slow that the differences have not converged, as in `x / log(x)`.

**Limits.** An infinity in the state, in a message or in a branch's result has no known order, so the job still fails. So does one on a solve's diagonal.

**Tests.** `python/tests/test_orders.py`.

**Cost.** This left the programs of the coastal model and the five examples unchanged. A model with such a form has more work in the interpreter, and in a kernel that
has met a NaN. That was not timed.
