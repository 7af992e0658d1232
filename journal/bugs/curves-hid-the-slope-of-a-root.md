# Exponentials, logarithms and divisors hid the slope of a root

**Found by** an independent test of the solvers and slopes.

**How it showed.** `1 / cosh(sqrt(k))` had a slope of 0 at zero, for -0.5.

**Cause.** Only products, powers and cosines counted as curved, and no root was looked for behind a function.

**Fix.** Those others count too, and a root of zero behind one fails the job. A product sees roots through smooth functions, and gives their true slope.

**Test.** `test_no_curve_hides_the_slope_of_a_root`, and "a decay" in `test_the_square_of_a_root_has_its_slope_at_zero`.

**Cost.** A few operations for each such function of an unguarded root.

**Since 0.5.0** [the root itself fails](../roots-and-ties.md), whatever follows it.
