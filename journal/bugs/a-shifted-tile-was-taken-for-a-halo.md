# A shifted tile was taken for one with a halo

**Found by** the random models with planted mistakes.

**How it showed.** A right model with tiles of two rows and one of three failed with "this term is
not zero in a halo", or by its comparison.

**Cause.** The cells of the ranks matched those of one rank by chance if the shifted row was left
out, so that row was masked.

**Fix.** A term with a halo on one side only is not masked. The comparison decides.

**Test.** Seeds 9 and 12 of `test_planted_mistakes.py`.

**Cost.** None is known.
