# The interpreter blamed an infinity that a mask had dropped

**How it showed.** A root at zero failed a gradient. Kernels named its line and cell, but the interpreter named a masked division on land. **Found by** a developer.

**Cause.** A kernel shows only the infinities that reach its outputs. The interpreter noted every one, and named the first.

**Fix.** Within a reverse step, a rank follows which arrays may hold each origin's values. One whose values are all dropped is blamed last.

**What failed.** Forgetting such an origin would lose a root whose cotangent is zero only in the last steps, since an instruction is looked at only when its count rises.

**Limits.** Whole arrays are followed, and not cells. If two operations both lead to the failure, the two ways may name different ones. That is a known issue.

**Tests.** `an_infinite_slope_that_a_mask_drops_is_not_blamed` and `an_infinite_slope_is_blamed_though_the_last_steps_drop_it`.

**Cost.** One test of a length after each instruction, which was not timed.
