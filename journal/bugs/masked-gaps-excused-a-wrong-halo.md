# The marks of gaps under a mask excused a wrong halo

**Found by** an independent reading of the new allowance for rounding, before it was released.

**How it showed.** With `(1 - gap) * (t - seen)**2` and gaps marked -99999, a misfit that was 1.4%
off passed as compared.

**Cause.** The zero of the mask had the magnitude 2, which was multiplied by the square of the mark.

**Fix.** A zero that is made only from inputs, plain numbers and comparisons is the same on any
ranks, and has no magnitude as a factor.

**Test.** `test_the_marks_of_gaps_under_a_mask_excuse_nothing`.

**Cost.** None is known. That rule [missed some masks](carried-masks-excused-a-wrong-halo.md).
