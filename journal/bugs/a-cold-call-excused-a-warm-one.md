# One cold call of a loop excused its warm calls

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** the first fix of warm loops.

**How it showed.** A lake that began in balance, and then met a storm, had no slope for its first steps. A loop that tested `r > 0` was not watched at all.

**Cause.** A start may bring a settled slope from an earlier call, and nothing told such a start from a guess.

**Fix.** Each start is followed back. If it reaches no other loop or solver it is a guess, in the first turn of the loops that carry it. The job adds up the cotangents that warm calls leave on guesses, and fails if they pass 1e-3 of what the line has settled. Failing at any such call was the first plan, but one rank's tile may be at rest, and the misfit may have forgotten the start.

A loop that tests no magnitude is watched if its test has a parameter, its guess is a constant or a bare input, and the sides of its test start within 1e-6. Other such loops are limiters and adjustments, whose turns are meant.

**Test.** `test_a_warm_call_is_not_excused_by_a_cold_one` and the two after it.

**Cost.** A few more sums for each call. That was not timed.

**Left open.** An implicit step that begins in balance cannot be told from one that nothing has forced yet, whose slope is right. The same goes for an answer of zero. Only reversing a turn that was never taken could tell.
