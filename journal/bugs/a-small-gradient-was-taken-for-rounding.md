# A gradient in small units was taken for rounding

**Found by** an independent test of rank counts.

**How it showed.** A release in becquerels, from a first guess of zero, had a gradient that was 45%
off and passed as compared.

**Cause.** A gap of 1e-12 of the misfit over the input's size was allowed, and that size was at
least 1 in any unit.

**Fix.** That allowance is deleted. Only a gradient's own parts excuse it.

**Test.** `test_no_unit_and_no_constant_hides_a_wrong_gradient`.

**Cost.** A gradient whose terms cancel to rounding within each rank now needs `rank_tolerance`.
