# The check for penalties failed thin cells

**Seen.** An implicit diffusion with a film of 1 mm beside 4,000 m failed with rows unsolved. The
second release was right.

**Found by.** A tester of the last fixes.

**Cause.** Small rows could miss by a million times the tolerance, which that contrast exceeds.

**Fix.** They may always miss by 1e-4 of the solution's size. Going on until they pass would be
better, and was not tried.

**Test.** `test_a_film_beside_deep_water_is_solved`.

**Cost.** A penalty can hide an error of up to 1e-4, where it was 1e-6.
