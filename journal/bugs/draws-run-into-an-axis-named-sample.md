# Draws ran into an axis named `sample`

**Seen.** A hundred draws of three values came as one row of 300.

**Cause.** `xarray.concat` lengthens an axis that has the name already.

**Fix.** The axes `sample`, `mode` and `iteration` get an underscore if a field has their name.

**Test.** `test_no_axis_of_a_result_runs_into_the_users`.

**Cost.** None.

**Found by.** An independent test of calibrations and their error bars.
