# The fixes for channels, workbooks and titles broke what was right

**Seen.** A falling channel was flipped, but not its unlabelled outputs, the second axis of its
covariance, or the table of its nodes. A square operator was transposed. A format with `+` and `-`
made levels positive. Formats such as `m NAP`, a note on a pressure gauge, unrelated series and a
last row with no comment were refused. No release had these. `Salt` was still a level.

**Found by.** A tester of the fixes to the front end.

**Cause.** An axis was flipped with no thought for what else is indexed by it. The rules for tables
were wider than their reasons.

**Fix.** A matrix's second axis goes with the first where a coordinate or a name shows it. An axis
that only may is refused, unless it plainly lists other things. A bare `x(node)` flips nothing.
Outputs of a channel's length are turned back, unless they are of gauges or of steps. Only a
hemisphere takes a number's sign.

**Test.** `python/tests/test_layouts.py` and `test_gauge_sources.py`.

**Cost.** Beside a falling channel, an axis with no coordinate, an unknown name and a length within
one of the channel's is refused. So is a square array that would be transposed on such an axis.
