# The square of a wave speed had no slope in a dry cell

**Found by** the review that listed the known bugs.

**How it showed.** `sqrt(9.8 * h)**2` had a slope of 0 at 0.

**Cause.** The root had no cotangent, and zero times an infinite slope is zero.

**Fix.** A product looks six operations behind its factors for roots whose order is below 1, by how they are written. If both follow from one square root, the true slope goes to what is under it. Other such roots get NaN. In a tangent, a product of two infinite tangents is NaN, unless it is the square of a root. Failing at the root itself was rejected, since it cannot tell such a zero from a cell that no gauge sees.

**Test.** `test_the_square_of_a_root_has_its_slope_at_zero` and its neighbours in `python/tests/test_slopes_at_zero.py`.

**Cost.** A few operations for each such product, and one more cotangent in a loop that reads a root from before it. At first a weighted root that was zero by its weight got NaN too, which failed 3 of 1,500 random programs. A speed at rest is no such root, and costs nothing.

[Roots that are out of sight](far-roots-lose-their-slope.md) came later.

**Since 0.5.0** such a square is [rewritten as a power](../roots-and-ties.md), and any other root of a zero that moves fails by its line.
