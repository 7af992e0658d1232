# Factoring a sum silenced a plain adjoint's alarm

**How it showed.** On blocks, the slope of `1 / (1 + 1 / x)` at `x = 1e-200` was 0, and the job did not start again with care. No release had it.

**Found by** `test_one_cell_of_a_grid_starts_the_job_again`, half an hour after the change.

**Cause.** An alarm is tested as `x - x`, which is NaN unless `x` is finite. `regroup` took that for a sum of two multiples of `x`, and made it `x * 0`, in which zero times anything is zero.

**Fix.** Such a difference is no sum, and terms whose numbers cancel are never joined. Two rules that multiplied in another order were removed too, since a faint cotangent's products may only just stay in range.

**Test.** That one, and `terms_that_cancel_still_show_an_infinity`. The random test of `regroup` has only small whole numbers, and so could not see it.
