# Smoothing crossed land inside a mask

**Seen.** With a box for `mask`, water beyond a spit was changed.

**Cause.** The mask took the place of the grid's `wet` for the smoother too.

**Fix.** Cells are joined only if both are wet or both are land. Land inside a mask stays free, as
the manual says.

**Test.** `test_a_mask_with_land_in_it_lets_no_change_across`.

**Cost.** None.

**Found by.** The review of 282d52d that listed the known bugs.
