# A flux was refused as the spacing of a flipped axis

**Found by** an independent reading of the latest fixes to the readers, before they were released.

**How it showed.** -100 W m-2 was refused on a falling grid of 0.1 degrees.

**Cause.** The test for spacings looked only at the number.

**Fix.** An input whose units hold a time, a mass, a force or a temperature is no spacing.

**Test.** `test_a_number_in_other_units_is_no_spacing`.

**Cost.** None.
