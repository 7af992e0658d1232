# The check for penalties failed thin cells

**Seen.** An implicit diffusion with a film of 1 mm beside 4,000 m failed with rows unsolved. The
second release was right.

**Found by.** A tester of the last fixes.

**Cause.** Small rows could miss by a million times the tolerance, which that contrast exceeds.

**Fix.** The solver [goes on until they pass](penalty-hides-unsolved-rows.md).

**What failed.** Letting them miss by 1e-4 of the solution's size let a penalty hide a wrong answer.

**Test.** `test_a_film_beside_deep_water_is_solved`.

**Cost.** Such a solve takes more iterations.
