# Sea-Bird's mark for a bad reading was fitted as 0

**Seen.** A salinity of -9.99e-29 in a cast gave a misfit of 61,250 for 0.

**Found by** an independent test of the core.

**Cause.** All the known marks were large.

**Fix.** That one number is a gap in observations, unless `missing` says what is.

**Test.** `test_sea_birds_mark_is_a_gap`.

**Cost.** None.

**An independent review of the readers** found that the mark was still a number in gauge tables, in a latitude, and beside `missing=999`.
Now one rule, `is_sea_birds_mark`, makes it an empty cell in both readers, whatever `missing` says. Columns of flags keep it, since an empty flag passes.
The cost is that an observation with a value at such a place or time is refused. The further tests are `test_and_is_no_place_on_the_equator` and `test_nor_a_gauges_reading`.
