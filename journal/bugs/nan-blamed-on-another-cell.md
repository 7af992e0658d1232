# A NaN was blamed on a sound cell

**Found by** an independent test of what failures report.

**Seen.** For `[x, y, z]` the cell's indices came in another order. For tracers and for `[N, 3]`, the position along one axis was missing. For a cube the message
looked right, and named a sound cell.

**Cause.** The cell was that of the compiler's array, after `arrange` had turned or split its axes.

**Fix.** An arranged instruction's site names its section of the model's array, and the report goes back through that. An array that is no such section names no cell.

**Test.** `python/tests/test_blamed_cells.py`.

**Cost.** A new version of the program's format, and one more byte for each instruction before it is deflated.

**Wrong guess.** That a site could double in size. Every message carries one, and a test of the memory account failed.
