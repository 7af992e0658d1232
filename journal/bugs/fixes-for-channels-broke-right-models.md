# The fixes for channels, workbooks and titles broke what was right

**Seen.** A falling channel was flipped, but not its unlabelled outputs, the second axis of its
covariance, its plain faces or a table of its cells. A square operator was transposed. A format with
`+` and `-` made levels positive. Formats such as `m NAP` and `3.2 West`, ordinary titles, unrelated
series and a last row with no comment were refused. No release had these.

**Found by.** Two testers of the fixes to the front end, in turn.

**Cause.** An axis was flipped with no thought for what else is indexed by it. The rules for tables
were wider than their reasons.

**Fix.** The flip is undone: see [sections](sections-not-laid-out.md). Only a hemisphere takes a
number's sign, and `salt` and `temp` count only where they are plainly the quantity.

**What failed.** A second version turned matrices and outputs with their channel, by their names and
lengths. The next tester got six more silent wrong answers out of it.

**Test.** `python/tests/test_layouts.py` and `test_gauge_sources.py`.

**Cost.** None that was measured.
