# An objective dropped a field's numbers where the first values had a gap

**Seen.** A field that filled a NaN gave the misfit of the NaN.

**Found by** an independent test of inputs and results.

**Cause.** A number counted only where the first value was finite.

**Fix.** All of a field's numbers count.

**Test.** `test_a_field_may_fill_a_gap_of_the_first_values`.

**Cost.** None is known, and none was measured.
