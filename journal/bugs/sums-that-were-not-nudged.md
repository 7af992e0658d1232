# Chaos failed a right model whose sum was scattered or chained

**How it showed.** A chaotic model that began from `allreduce` of `.at[].add`, of Python's `sum` or of a total in a `for_loop` failed with "changes with the
rank count". It ran at 282d52d.

**Found by** a tester who ported fresh models.

**Cause.** The third run nudged only sums along an axis.

**Fix.** It nudges a scattered sum whose count of indices depends on the division, and the additions on a line whose chain has another length.
A mesh's `assemble` has the same bits on any ranks, and is left out.

**What failed.** The first fix nudged every addition on a line that was listed for any reason. That moved a solver's forward run, which no division does, and
two tests of mistakes passed as undecided. Additions are now listed apart.

**Test.** `test_rounding_that_grows_from_any_sum_is_no_mistake`.

**Cost.** A model with such a sum runs a third time.
