# The run on one rank got its machine dropped as slow

**Seen.** While one rank did the run that a job is compared with, the job left that rank's machine as
much slower than the others.

**Who found it.** An independent test of long jobs.

**Cause.** The lead divided each machine's busy time by its planned work in the whole job. The ratings of
speed had the same mistake, and so did any model whose loops load the ranks unequally.

**Fix.** Workers tell which phase they are in, and both measures go by the planned work of that phase. A
machine with next to none of it is no measure for the others.

**Test.** `test_a_loop_that_one_rank_runs_alone_costs_no_recovery`. The ratings have none of their own.

**Cost.** A machine that really is slow is not left while it alone has work.

**Work that data deals out.** A branch that only one rank took still got its machine dropped, since the
planner supposes that each is taken half the time. Plain ranks now add up the planner's cost of every
instruction that they run. A straggler must be slow by that count too.
Timing a fixed sum on the suspect was rejected, since it would miss slow memory or a slow disk. The tests are
`test_nor_does_work_that_the_data_gives_to_one_rank` and `work_that_data_has_chosen_counts`. It costs an
addition for each instruction, which was not timed. Data that makes the same instructions slower, as
subnormal numbers do, is not counted.

Ratings first went by that count alone, and 4 of 12 seeds of `drift` then moved late or never. They now go by
the plan, kept within 1.5 times the count. The test is
`a_machine_to_which_data_gives_more_work_is_not_rated_a_straggler`.
