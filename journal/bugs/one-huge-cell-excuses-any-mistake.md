# One huge cell excused any mistake

**Seen.** With a relaxation time of 1e12 in one cell, a swapped halo was called undecided, and its
gradient was 61% off. No release had this.

**Found by.** A tester of the last fixes.

**Cause.** The allowance for rounding grew with an input's greatest value.

**Fix.** It goes by the lower quartile of a sample of each part that is read. An input that is
mostly huge can still do it, and the result then says undecided.

**Test.** `test_a_huge_cell_excuses_no_mistake`.

**Cost.** Near a perfect fit, an input of very mixed sizes gets a smaller allowance, and may fail on
rounding.

**What failed.** The quartile alone failed a perfect fit whose one large cell was all that mattered.
The greatest value therefore still decides whether a fit may be close, which excuses 1e-14, and
1e-12 of the misfit's root.
