# A solution that was read on land had no gradient

**Found by** an independent test of gradients.

**How it showed.** A matrix had rows of zeros on land, and a stencil read the solution's zeros there.
The forward run worked, but the gradient failed with "conjugate gradients did not converge".

**Cause.** The transposed solve was given the cotangent of those rows too, which no iteration can
remove.

**Fix.** A row with no equation gets no cotangent, as in `linear_solve`. That holds only where
the solution is zero. An independent test of the fix showed that a guess which stays on land lost its slope.

**Test.** `test_a_solution_may_be_read_on_land`.
