# A join refused two spellings of a unit

**Found by** an independent test of how data is read.

**How it showed.** Files in `psu` and `PSU`, `1e-3` and `0.001`, or `Pa` and `N m-2` were refused.

**Cause.** The comparison of units did not know these.

**Fix.** It does, and compares numbers by value.

**Test.** `test_files_that_spell_one_unit_in_two_ways_are_joined` in python/tests/test_opening.py.

**Cost.** Not measured.
