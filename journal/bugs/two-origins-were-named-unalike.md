# Kernels and the interpreter named different origins of one failure

**Seen.** For the gradient of `exp(log(x))` at 0, the interpreter said that it began with `log`, and kernels with `div`.
Both infinities lead to the NaN.

**Found by** the review that listed the known bugs.

**Cause.** The interpreter names the earliest. A kernel's trace carries each origin as the payload of a NaN, and where
two met, the sum kept whichever the processor did.

**Fix.** Where two origins meet in a binary operation, the earlier is kept. This code runs only to describe a value that is
not finite, and changes no number.

**Test.** `of_two_operations_on_one_line_both_ways_name_the_same`, which was an expected failure.

**Cost.** Such a trace does one more addition for each binary operation that is not finite.

**What stays.** Origins that meet in a reduction were not examined. A block still names no origin, and says to use
`--plain-ranks`. A mistake in the first step may still be blamed on land, as the manual says.

A review of the fix found that the two still differ if the earliest value does no harm: the interpreter blames a NaN that `where` masks, or an infinity that `exp` absorbs, where kernels rightly name a later `sqrt`.
`test_the_interpreter_blames_no_value_that_did_no_harm` is expected to fail, as is `test_a_submitted_job_on_blocks_names_where_its_nan_began`.
