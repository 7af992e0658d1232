# Sea-Bird's mark for a bad reading was fitted as 0

**Seen.** A salinity of -9.99e-29 in a cast gave a misfit of 61,250 for 0.

**Found by** an independent test of the core.

**Cause.** All the known marks were large.

**Fix.** That one number is a gap in observations, unless `missing` says what is.

**Test.** `test_sea_birds_mark_is_a_gap`.

**Cost.** None.
