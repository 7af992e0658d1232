# Gauges were placed on another grid than the model's

**Seen.** With a mask of another spacing or shape, gauges were compared with the wrong cells.

**Found by.** A tester of the clients.

**Cause.** Neither `wet` nor the mask of `Readings` was held against the maps that the grid reads.

**Fix.** Both are, and so are maps that are one row longer. The mask must have the shape of the
grid, to within one.

**Test.** `python/tests/test_layouts.py`.

**Cost.** None.
