# `arctan2` failed a gradient below 1e-154

**Found by** a tester of [the tails of waves](tails-of-waves.md).

**How it showed.** The direction of a current far ahead of a front had a slope that was not finite.

**Cause.** The squares of its sides underflowed.

**Fix.** Sides from 1e-120 down to 1e-300 are first lifted by a power of two. Smaller ones still fail, since a cotangent that they are a factor of has lost its digits.

**Test.** `test_an_angle_has_its_slope_at_any_size`.

**Cost.** Two more selections for each angle.
