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
