# A limiter failed at a steep front

**Found by** the review that listed the known bugs.

**How it showed.** Van Leer's limiter had no gradient where its ratio was above 1e150.

**Cause.** The ratio is used above and below the line, so its faint cotangent could not be carried, and was marked as lost.

**Fix.** Where a ratio is above 1e80, a quotient of two functions that are linear in it, piece by piece, is worked out from its reciprocal.

**Test.** `test_a_limiter_has_its_slopes_at_a_steep_front` in `python/tests/test_slopes_at_zero.py`.

**Cost.** Two more divisions in such a limiter, with their adjoints. That was not timed. Other forms, such as van Albada's, still need a guard.
