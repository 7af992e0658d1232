# Salinities were read as levels

**Seen.** A table with a column for each station, or with no headings, was levels though its title
was `Salinity`.

**Found by.** A tester of the clients.

**Cause.** Nothing read what a title says of the quantity.

**Fix.** Such a table is refused if its title, notes or file name tell of another quantity and none
tells of levels.

**Test.** `python/tests/test_gauge_sources.py`.

**Cost.** A table of levels whose only note is about another quantity needs a title.
