# Flagged observations were fitted

**Found by** an independent test of how data is read.

**How it showed.** A bottle that its file flags as bad gave a misfit of 480.5 in place of 0.

**Cause.** Every variable of numbers was a quantity.

**Fix.** `observations/flags.py` finds flags by CF's attributes or their names, obeys plain meanings, and asks for `good` otherwise.

**Test.** `test_a_float_is_read_as_its_archive_stores_it` and `test_flags_leave_out_what_they_are_about` in python/tests/test_observation_files.py.

**Cost.** A set with unexplained flags needs `good`. Speed was not measured.
