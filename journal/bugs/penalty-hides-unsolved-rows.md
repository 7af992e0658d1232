# Penalty rows hid that the others were not solved

**How it showed.** With boundary values held by a penalty of 1e20, conjugate gradients stopped at once, and the misfit was over 99% wrong. With 1e12 it was off by 2e-5.
**Found by** a tester who read the solver.

**Cause.** The tolerance is relative to the norm of the right side, which the penalties fill.

**Fix.** The last residual is measured again, with each row divided by its size, as two vectors of noise show that. The job fails if this is over a million times the tolerance,
relative to the solution. Penalties of 1e6 and 1e9 pass, with errors of 6e-15 and 2e-8, and so did conductivities that span up to 1e8.

**Not done.** Going on until that measure is met would solve such a system. But the noise depends on the tiles, so the bits would depend on the count of ranks.

**Test.** `test_a_penalty_does_not_hide_unsolved_rows` in `python/tests/test_custom_rules.py`.

**Cost.** Each solve applies the matrix twice more, and makes one more sum.
