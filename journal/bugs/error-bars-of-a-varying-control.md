# A smoothed field that varies in time had wrong error bars

**Seen.** On 4 x 66 x 62 cells the bars were from half to 1.4 times the truth.

**Cause.** Every 4,093rd cell shared a probe of the variance, and on that grid those were neighbours
in time.

**Fix.** A cell that the readings hardly narrow has its stated prior less what the modes take. For
the others, cells share probes at random.

**Test.** `test_a_large_field_that_varies_in_time_has_its_error_bars`.

**Cost.** Not measured. It takes no more probes than 4,096.

**Found by.** An independent test of calibrations and their error bars.
