# A row that was cut off was read

**Seen.** The last line of a logger's file gave 15 for 153.

**Found by.** A tester of the clients and connectors.

**Cause.** Short rows were padded.

**Fix.** Such a row is refused if the file ends in it, or if its number is like the next column's. A cut within the
last column cannot be seen.

**Test.** `python/tests/test_gauge_wording.py`.

**Cost.** A table that leaves out trailing empty numbers must have their separators.
