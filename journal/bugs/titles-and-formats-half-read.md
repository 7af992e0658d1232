# Short titles and whole formats were passed over

**Seen.** A table with no headings under `Temp (F)`, `Wind (knots)` or `m below datum` was levels in
metres. So were a workbook's cells that showed `2.0'` or `2.0 m below datum`.

**Found by.** A tester of the files, and the developer, who tried 38 titles and 31 formats.

**Cause.** A quantity was known only by its full name. A format with no letters was ignored, and one
whose length was the heading's was dropped with all its other words.

**Fix.** A title tells of another quantity by a short name or by a unit too. One that counts levels
down from a datum is refused. Marks of feet and inches are units. A format is dropped only if it is
nothing but a unit, and one that shows another sign or scale is refused.

**What failed.** A tester of the first version showed that it took Swiss thousands for feet, and a level
`below weir` for one that counts downwards.

**Limits.** A title in words that Ebbtide does not know, with no unit, still passes for a place's name.

**Test.** Those of titles and formats in `test_gauge_sources.py`.

**Cost.** A table of levels whose only note is such as `Battery (V)` needs the title `Water level`.
