# A free pattern was missed by chance

**Found by** the review that listed the known bugs.

**How it showed.** Two basins that were joined by one positive entry got a slope in 3 of 40 places, though the misfit jumps there.

**Cause.** Noise was solved for only if sixteen probes had seen a positive entry.

**Fix.** It is solved for whenever the matrix has a derivative, to 1e-7 in place of 1e-4, in up to four times `most` iterations. The noise and the field of ones are scaled by the preconditioner. Without that, 3 of 10 seeded systems with single unknowns scaled by up to 1e12 were taken for singular.

**Test.** `test_a_free_pattern_is_found_wherever_its_one_positive_entry_is` in `python/tests/test_checked_solves.py`.

**Cost.** One more solve in such a gradient. The shorter one had been [counted](../singular-matrices.md) at 35%, and this was not counted again.
