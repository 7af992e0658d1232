# A workbook's formats, comments and formulas were passed over

**Seen.** Cells that showed `11.0 cm` were 11 m, a comment `bad reading` did nothing, and a formula
with no value was a gap.

**Found by.** A tester of the clients.

**Cause.** Only the stored value of a cell was read.

**Fix.** Words in a format go into the heading or the cell. A comment is a note, or is refused if
it may bear on a reading. A formula that was never computed is text, so it is refused only in a
column that is read.

**Test.** `python/tests/test_gauge_sources.py`.

**Cost.** A workbook with formulas or comments is read twice.
