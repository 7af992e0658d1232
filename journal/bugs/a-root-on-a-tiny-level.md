# A message lost the slope of a root on a tiny level

**Found by** the fix for [far roots](far-roots-lose-their-slope.md).

**How it showed.** `sqrt(h) + 1e-40` went through a halo, and was squared without its level. At `h = 0` the cells beside another rank had a slope of 0 for 1.

**Cause.** A message tells the cotangent of a square by its huge size. A value below 1e-30 or above 1e30 may have such a cotangent of its own, so there the square's was dropped.

**Fix.** There the message holds the one number that stands for NaN, which is known by its digits. It fails the job only if it reaches a root of zero. A true cotangent with just those digits is sent as an infinity, as other misleading ones are.

**Wrong guess.** This was thought to need a second message. Only the right slope does.

**Cost.** Such a job fails on several plain ranks, where one rank has the slope. Such messages take a few more comparisons.

**Test.** `test_an_extreme_level_in_a_halo_hides_no_root`.

**Since 0.5.0** this mechanism is gone, with its tests. [A root of a zero that moves fails by its line](../roots-and-ties.md), unless it is discarded or is part of a power.
