# Depths under other names were dropped

**Found by** an independent test of how data is read.

**How it showed.** A cast with `PRES`, `z` or `Depth (m)` was compared with the surface, and a sea floor's `depth` was taken for that of each reading.

**Cause.** Only the word `depth` was known.

**Fix.** `observations/depths.py` takes what CF's attributes declare, converts decibars and heights, and refuses what only may be a depth until `depth=` settles it. `positive` alone declares nothing, since fluxes and sea levels have it too.

**Test.** `test_depths_are_found_under_any_name` and `test_what_is_unclear_needs_its_option` in python/tests/test_observation_files.py.

**Cost.** A set with an undeclared `z` or `pressure` needs the option. Speed was not measured.

**Later,** a glider's `altitude` with `positive = "up"` was still taken for a quantity, since only coordinates and known names could be marked so. Now CF's standard names of the vertical settle it, and so does any unit of pressure on a coordinate. A variable that has only `positive` or decibars needs `depth`, unless its unit, its standard name or a sea level's name shows another quantity. `test_a_quantity_may_have_the_marks_of_a_vertical` has those.
