# Blocks passed a check that failed on an island

**Found by** an independent test of blocks.

**Seen.** `eb.check(h > 0)` failed on 1, 2 and 4 plain ranks for one cell far from water, and blocks gave a result.

**Cause.** A block has no cells far inland, so the lift counted failures only near water. The proof took any check of a field.

**Fix.** The lift takes such a check only if it can work out, from constants and the inputs that shaped the program, that it holds in every inland
cell (`lift/inland.rs`). Any other model runs on plain ranks, as one with a sum over those cells already did.

**Tests.** `test_a_check_fails_on_an_island` and `test_a_check_that_masks_the_land_runs_on_blocks`.

**Cost.** A model with land and an unmasked check, such as `np.isfinite(level)`, leaves blocks until its check is masked.

**Wrong guess.** That a choice by the grid's own mask would be enough. The coastal model masks by `read_padded(mask) > 0`, which is data.

**What is left.** Plain ranks look only at the inland cells that their tiles hold, so many ranks can pass what one fails. No number depends on those cells.
