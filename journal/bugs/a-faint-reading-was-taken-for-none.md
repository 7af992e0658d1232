# A faint reading was taken for none

**Found by** seeded trials against exact fractions.

**How it showed.** With no prior, and weights 1e14 or more apart, a bounded value got an infinite error bar.

**Cause.** The Gauss-Newton matrix adds the readings up, so a faint one is lost in the rounding of an exact one. Four thresholds tried to guess when.

**Fix.** One rule replaces them wherever the residuals can be recorded. A direction is free only if each residual's own tangent along it cancels, to 1e-4 of its terms or to its own errors. The direction is first cut down to the values that are called unbounded. No weight or unit changes that test. Otherwise the posterior is refused. Scaling each row to one size was the first plan, but that depends on the columns' units.

Each cell has the right, the wrong and the refused posteriors among 40, at values of zero.

| Weights apart | Before | Now |
|---|---|---|
| 1 or 1e8 | 40, 0, 0 | 40, 0, 0 |
| 1e12 | 38, 1, 1 | 39, 0, 1 |
| 1e14 | 15, 1, 24 | 16, 0, 24 |
| 1e17 | 7, 31, 2 | 2, 0, 38 |
| 1e20 | 7, 33, 0 | 2, 0, 38 |

**Tests.** `test_a_reading_that_is_lost_in_anothers_rounding_is_not_taken_for_none`.

**Cost.** Ten tangents, if any bar is infinite, and the client holds the residuals of five.

**Wrong guess.** At first a model whose residuals cannot be recorded was refused any infinite bar, as that seemed to take an inner loop. An independent review found the plainest grid with one land cell refused. `test_nothing_bounds_a_cell_on_land` shows it.

**Blocks, shared terms and inner loops** were at first left to the four thresholds, and gave an infinite bar for 0.5 from a weight of 1e17 on. Their residuals are now recorded too, behind the copy, the mask or the total that hid them. Of an inner loop only the last turn remains. So a reading that sees a direction refuses the posterior, and the thresholds still judge if some were left out. Among 11 weights up to 1e25, the 7 wrong bars in each of four forms became refusals, and the truly free directions stayed infinite. Such models now pay for the ten tangents too. The tests are `test_nor_is_a_faint_reading_that_no_product_records` and `test_such_readings_may_leave_a_direction_free`.

**The thresholds are gone.** They still missed a faint reading that was only in an earlier turn, or in fields on blocks that hold over 2^25 numbers in all. Recording every turn would take an array as long as the loop's bound. So a bar is now infinite only if every residual has been shown not to see that direction. Otherwise the posterior is refused, and asks for `prior_sigma` or `mask`. That also refuses a direction that is truly free in such a model. The test is `test_residuals_that_cannot_be_recorded_show_no_direction_free`.
