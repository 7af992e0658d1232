# Error bars were wrong beside a very exact reading

**Found by** seeded trials against exact fractions.

**How it showed.** With no prior, and weights 1e10 or more apart, bounded values got infinite bars, or the reverse.

**Cause.** Any curvature below 1e-25 of the stiffest was called none, though rounding makes only about 1e-32. One that was too much for an error, but too little to count, was called none too.

**Fix.** The floor is 4e-30 for each variable. A posterior is refused if a curvature lies between an error and what counts, or if a bar that would be called infinite could be less than its value.

Each cell has the wrong and the refused posteriors among 300, with a floor of 1e-29 for all.

| Weights apart | Before | Now, at values of 0 | At values of ten units |
|---|---|---|---|
| 1e12 | 6, 20 | 0, 0 | 0, 1 |
| 1e14 | 52, 155 | 2, 30 | 0, 53 |
| 1e17 | 57, 148 | 57, 149 | 0, 223 |
| 1e10, with products good to 1e-12 | 6, 35 | 2, 39 | 0, 58 |

**Test.** `test_a_reading_counts_beside_one_that_is_1e14_times_as_exact` and the one after it.

**Cost.** None in time.

Both refusals have since given way to [a test of each residual](a-faint-reading-was-taken-for-none.md), where those can be recorded.
