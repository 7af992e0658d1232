# Kinks were counted twice, or not at all

**Found by** the review that listed the known bugs.

**How it showed.** Eight kinks were counted as 12 with grouped steps, and as none by `jvp`.

**Cause.** The wider halo repeats other ranks' cells, and only an adjoint counted roots.

**Fix.** A grouped step marks the rank's own cells for the count. `jvp` counts the roots of zero that no `where` in their block discards.

**Test.** `test_each_kink_is_counted_once_in_any_product` in `python/tests/test_slopes_at_zero.py`.

**Cost.** A mask, and a count in `jvp`, for each root with no number added. That was not timed.
