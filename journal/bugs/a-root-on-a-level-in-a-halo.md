# A root on a level lost its slope in a halo

**Found by** an independent test of the fix for far roots.

**How it showed.** If `sqrt(h) + 1` was exchanged, and `(c - 1)**2` taken of it, the gradient at `h = 0` changed with the number of ranks.

**Cause.** A message carried the square's cotangent back only where its own value was zero.

**Fix.** It also does so where that value is from 1e-30 to 1e30 in size. Other values may need huge cotangents of their own, so they remain a known issue.

**Test.** `test_so_has_that_of_a_root_in_a_halo`, with a level of 1.

**Cost.** A true cotangent above 1e150 in such a cell counts as infinite. The extra comparisons were not timed.

**Since 0.5.0** this mechanism is gone, with its tests. [A root of a zero that moves fails by its line](../roots-and-ties.md), unless it is discarded or is part of a power.
