# A result's own names replaced the user's

**Seen.** A fitted `std_rain` was saved as the error bar of `rain`, and its value was in no file. So
was an input named `eigenvalues` or `history_cost`.

**Cause.** Dicts were joined with no look at their keys.

**Fix.** The user's names stay, and ours get an underscore after them.

**Test.** `test_no_array_of_a_result_replaces_a_fitted_field`.

**Cost.** None.

**Found by.** An independent test of calibrations and their error bars.
