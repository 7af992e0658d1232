# A position on a known value got its slope from the gap beside it

**How it showed.** A clock's offset had a slope of -288.1 for 0.4, if `interpolate_in_time` read a record whose neighbour was NaN. `bilinear` did the same. **Found by** a tester of ordinary models.

**Cause.** A NaN with no weight was replaced by 0, so the weight's derivative was that of a line that falls to zero.

**Fix.** The weight has no derivative there, as in `np.interp`.

**What failed.** The first fix treated each row of `bilinear` apart, so a gap in one left a part of the slope. It also left the slope of the weights, with `wet`. A tester of the fix found both.

**Test.** `python/tests/test_slopes_at_gaps.py`.

**Cost.** A few more operations in each blend. No value changes.
