# `vjp` used what lay under a mask

**Seen.** Weights that were masked at a gauge's gap gave that gauge a gradient.

**Found by** an independent test of inputs and results.

**Cause.** `np.asarray` drops a mask.

**Fix.** Weights go through the [one reader](../one-reader.md), so a masked one is NaN.

**Test.** `test_every_call_reads_every_array_alike`.

**Cost.** It is refused where a NaN is.
