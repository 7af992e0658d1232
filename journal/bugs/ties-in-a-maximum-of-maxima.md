# Counts of ties were lost on the way to a collective

**How it showed.** On level water, a right model failed if `where`, an index or a transpose stood between its maximum and the `allreduce`, or if it used `iscan`.
A maximum of maxima or a running maximum gave a true slope, but not one rank's. That is [still so](../proved-or-compared.md#ties).

**Found by** testers who ported fresh models.

**Cause.** The counts of tied elements were found while tracing, through a few operations and no loop. `iscan` had none.

**Fix.** A pass over the finished trace follows them through elementwise work, moves, loops and branches. What it cannot follow gets a third run.

**What failed.** The pass at first made each stage of a maximum of maxima share by its counts, on one rank too. Testers broke that twice. A check of the greatest speed under
`if comm.size > 1` changed a proved gradient by 20%, and the greater plus the lesser of two maxima had slopes of 1.2 and 0.8 where both are 1. Guards cured each case, but none
could cure the kind, so it was undone. A maximum that is broadcast also lost its count at first.

**Test.** `python/tests/decompositions/test_ties.py`.

**Cost.** `iscan` of extremes sends twice as much. No gradient of one rank changes.
