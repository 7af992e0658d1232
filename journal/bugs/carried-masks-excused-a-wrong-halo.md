# A mask from the state, or fill values beside another term, excused a wrong halo

**Found by** two independent readings of the allowance for rounding, as a lead.

**How it showed.** A model with a wrong exchange passed as compared if its mask of gaps came from a
loop or a message, or if it added something to `abs(t - seen)` in cells where both hold 1e20.

**Cause.** A zero kept the magnitude of its terms unless it was known to be exact, and only a sum
over cells left zeros out.

**Fix.** The rule is turned round. A zero keeps its magnitude only if it is made of totals and
single numbers, and every addition leaves the other zeros out.

**Test.** `test_nor_do_they_if_the_mask_has_been_handed_on` and
`test_nor_do_fill_values_that_cancel_beside_another_term`.

**Cost.** A field that is only rounding in every cell fails its comparison if one rank has exact
zeros in it, and it is then squared or added to another such field.

**Wrong guesses.** The first form of [the fix for drifts](functions-of-a-drift-failed.md) gave a
second-order allowance to any field with a total in it, which opened this gap for squares too.
