# Substeps that count the time down were failed as a warm iteration

**Found by** an independent review of the fix for warm starts. Version 0.3.0 was right.

**How it showed.** `while abs(left) > 1e-9`, with `left -= minimum(dt, left)`, failed the gradient of a sea at rest.

**Cause.** Only a clock that [counts up](a-late-clock-seemed-warm.md) was known.

**Fix.** Just that form is a clock too. Its last step lands on zero, so it solves no equation.

**Wrong guess.** Taking any step that is limited by its own state for a clock would also excuse a solver that keeps its unknown positive. `test_a_step_that_is_limited_by_its_unknown_makes_no_clock` guards that.

**Cost.** None.

**Test.** `test_substeps_from_rest_may_count_the_time_down`.
