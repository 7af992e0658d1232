# An iteration with a limited step passes for a clock

**Found by** an independent review of the rule for clocks. Version 0.3.0 checks no warm start at all.

**How it showed.** `h += minimum(g(h) - h, 0.1)` while `abs(g(h) - h) > tol`, from a start near its answer, gave a slope of -3.61 for -4 with no failure. So did pseudo-time with a budget of time that is tested first. Cold starts are right.

**Cause.** A loop that adds `minimum(end - t, dt)` to `t` until `abs(end - t)` is small is [taken for a clock](a-late-clock-seemed-warm.md), and is not watched for a warm start. Here `end` depends on `t`.

**No fix.** None was tried. Asking that `end` be the same in every turn should mend the first form, but not the second.

**Cost.** None has been paid.

**Test.** `test_an_iteration_with_a_limited_step_is_no_clock` is expected to fail.
