# A masked fill value hid that an equation had no solution

**Found by** an independent test of the solvers and slopes.

**How it showed.** A river with no outlet got an answer under `singular`, if `(1 - land) * u` masked a value of 1e20.

**Cause.** The rounding that was allowed came from the terms without their signs, so the mask's zero had a size of 2.

**Fix.** A factor that is zero, and whose terms add up to a small whole number, has no size.

**Test.** `test_a_masked_fill_value_excuses_no_river_without_an_outlet`.

**Cost.** One selection for each factor of such a right side.
