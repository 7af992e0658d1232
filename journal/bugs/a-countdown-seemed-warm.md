# Substeps that count the time down are failed as a warm iteration

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** an independent review of the fix for warm starts. Version 0.3.0 was right.

**How it showed.** `while abs(left) > 1e-9`, with `left -= minimum(dt, left)`, failed the gradient of a sea at rest.

**Cause.** Only a clock that [counts up](a-late-clock-seemed-warm.md) was known.

**Fix.** There is none.

**Wrong guess.** Just that form was taken for a clock too, in the belief that a last step which lands on zero solves no equation. An independent review found three loops that had failed by name and then gave wrong slopes. A pond that drains by `minimum(rate * pond, pond)` gave 1.345 for 2, and pseudo-time with a budget gave -3.26 for -4. So it was undone.

**Cost.** With no fix, none has been paid. Such substeps need `stop_gradient` in their test.

**Test.** `test_substeps_from_rest_may_count_the_time_down` is expected to fail. `test_a_drain_that_is_limited_by_what_is_left_makes_no_clock` and `test_a_step_that_is_limited_by_its_unknown_makes_no_clock` guard against the wrong fixes.
