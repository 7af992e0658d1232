# Depths below the sea floor failed a job

**Found by** an independent test of how data is read.

**How it showed.** NaN, 0 or the floor's own depth in dry cells failed a job, with a message that the depths must all rise or fall.

**Cause.** The order of a column's dry layers was checked too.

**Fix.** Such dry cells take the depth of the water beside them, and levels with no water are skipped. A first fix ended each column at its own floor, which mixed a shallow neighbour's water into a deep point.

**Test.** `test_the_depths_of_dry_cells_do_not_matter` in python/tests/test_observations.py.

**Cost.** A few more operations for each point and layer, not measured.
