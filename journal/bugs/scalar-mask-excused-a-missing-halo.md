# A mask of one number excused a missing halo

**Found by** an independent reading of the fix for drifts, before it was released.

**How it showed.** A model with no exchange passed, with 53.805 for 53.736, if a reading of 1e20 was
masked by a number from a branch, the state or a sum, or went into a cosine.

**Cause.** Such a mask passed for a total, so its zero had a magnitude, which the fill value
multiplied. The rule for curves gave a cosine an allowance as large as itself.

**Fix.** A zero keeps its magnitude in a product only if it is squared or multiplied by a constant.
Only powers and logarithms are followed.

**Test.** `test_nor_does_a_gap_in_the_readings_of_a_mean`.

**Cost.** An output fails if it is only a drift times an input, and one rank has exactly zero.

**What that missed.** A second reading got through with a constant fill value, and with a quotient. No
zero that goes into the misfit now keeps a magnitude, so a misfit that is only a drift can fail too.
