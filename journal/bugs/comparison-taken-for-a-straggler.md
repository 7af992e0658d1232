# The run on one rank got its machine dropped as slow

**Seen.** While one rank did the run that a job is compared with, the job left that rank's machine as
much slower than the others.

**Who found it.** An independent test of long jobs.

**Cause.** The lead divided each machine's busy time by its planned work in the whole job. The ratings of
speed had the same mistake, and so did any model whose loops load the ranks unequally.

**Fix.** Workers tell which phase they are in, and both measures go by the planned work of that phase. A
machine with next to none of it is no measure for the others.

**Test.** `test_a_loop_that_one_rank_runs_alone_costs_no_recovery`. The ratings have none of their own.

**Cost.** A machine that really is slow is not left while it alone has work. Work that data deals out
unevenly within one loop is unknown to the planner, and can still pass for slowness.
