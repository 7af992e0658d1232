# An iteration with a limited step passed for a clock

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** an independent review of the rule for clocks. Version 0.3.0 checks no warm start at all.

**How it showed.** `h += minimum(g(h) - h, 0.1)` while `abs(g(h) - h) > tol`, from a start near its answer, gave a slope of -3.61 for -4 with no failure. So did pseudo-time that counts up to a budget of time. Cold starts are right.

**Cause.** A loop that adds `minimum(end - t, dt)` to `t` until `abs(end - t)` is small is [taken for a clock](a-late-clock-seemed-warm.md), and is not watched for a warm start. Here `end` depends on `t`.

**Fix.** An end that depends on the clock makes an equation, so such a loop is watched, and a warm start fails by name.

**Wrong guess.** The first fix asked the same of the step's own end. A review found that it failed right substeps which land on each forcing record. `test_a_clock_may_land_on_each_record_on_its_way_to_the_end` guards those. In return, an iteration whose test names a fixed target still passes, and gives 0.90 for 1.

**Left open.** Pseudo-time that counts up to a budget still gives -3.26 for -4. Passing over the clock's test in favour of the residual's was built and run, and changed nothing. By the code, the residual rests on the clock through its step, and a loop in which anything tested has grown counts as cold. It was undone.

**Cost.** Substeps from rest whose end is computed from their own clock can now fail as a warm start.

**Test.** `test_an_iteration_with_a_limited_step_is_no_clock`. `test_nor_is_an_iteration_with_a_budget_of_time` and `test_nor_is_an_iteration_towards_a_fixed_target` are expected to fail.
