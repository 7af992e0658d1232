# Inland cells depended on the tiling

**Seen.** With `wet`, a gradient moved by 2% with the rank count.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** A halo held an inland cell's value only if some tile covered it.

**Fix.** Every exchange clears the land that is further than a halo from water.

**Test.** `python/tests/decompositions/test_inland.py`.

**Cost.** One more masking in each exchange of a grid with such land.
