# Steps that a loop never took paid for another loop's repeats

**How it showed.** A spin-up with `until` and a bound of 100,000 stopped after about 120 steps. In the budget that a refusal named for 2 repeats a step, the job repeated each 8.04 times.

**Found by** a tester of the core.

**Cause.** The limit was held against the loops' greatest counts together. A single loop could pass it too, since a schedule's first stretches are repeated more than its last.

**Fix.** The planner takes the stops that are worst for the ratio. A loop that may stop repeats no more than its longest possible stretch does for each step, and no more than its whole schedule does.

**Tests.** `no_stop_repeats_more_than_the_steepest_stretch` and `the_limit_on_repeats_holds_wherever_loops_stop` in `schedule` try every stop. `steps_that_a_loop_does_not_take_pay_for_no_repeats` in `runtime` runs such a job.

**Cost.** A job with such a loop may need more memory than it did, or a higher `--max-recompute`. Its refusal names both.

**What failed.** The first stretch was taken for the steepest, which 7 steps with 2 snapshots disproved. A run that the job is compared with
was taken to stop by itself, which left a job in its least budget no room to compare. So did adding the steepest stretches of such runs, which gave 2.19 for a job that repeats 1.89 at its end.
Judging them at their ends let [two kinds of early stop](early-stops-passed-the-limit.md) through.
