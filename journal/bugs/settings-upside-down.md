# Settings landed upside down

**Seen.** A plain mask changed the south for the north, if the first map of a dict rose and the
input fell. So did a named mask on plain inputs that had `lat`.

**Found by.** A tester of the clients and connectors.

**Cause.** A dict's arrays were turned to the direction of the first, and that was forgotten. An
input with no named axes was paired by position.

**Fix.** A label remembers the turn, so plain settings and results are in each array's own
direction. A named setting follows the coordinates among plain inputs.

**Test.** `python/tests/test_grids_of_files.py`.

**Cost.** Nothing that was measured.
