# Bounds, priors, directions and `data` were not decoded

**Seen.** A gap counted as -9999, packed integers were taken raw, five minutes were five seconds, and centimetres were metres.

**Found by** an independent test of inputs and results.

**Cause.** They had a second reader, which called `np.asarray`.

**Fix.** They go through the [one reader](../one-reader.md). Their times are counted in their input's units, and other units are refused where they would mislead.

**Wrong guess.** Refusing all other units would refuse a gradient as a direction, and a depth as a mask.

**Test.** `test_every_call_reads_every_array_alike`, `test_other_units_are_refused_where_they_would_mislead`, `test_times_are_counted_as_the_input_that_they_stand_for`.

**Cost.** None is known, and none was measured.
