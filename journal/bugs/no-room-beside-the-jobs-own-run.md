# A budget that fitted the job had no room for its comparison

**How it showed.** A model that is not proved was refused at a budget in which it ran at 282d52d, and up to about twice that.

**Found by** a tester who ported fresh models.

**Cause.** Every division had fewer ranks than the job, and ran on the job's own, beside their snapshots. A solver's messages were also charged for all its
turns in a division on some of the ranks, since only a sum over all ranks was known to bound them.

**Fix.** The last choice is a division on more ranks than the job's, and each later run then has ranks of its own. See
[the options](../proved-or-compared.md#when-one-rank-does-not-fit). A sum over all the ranks of a run bounds its messages.

**Test.** `test_a_budget_that_fits_the_jobs_own_ranks_has_room_to_compare`, `test_the_least_budget_of_a_gradient_has_room_to_compare`, and
`test_a_comparison_on_ranks_of_its_own_outlives_a_node_in_each_sweep`.

**Cost.** The machines hold more ranks: a solver on 3 ranks that has a third run needed 306 MiB in all, where it needs 83 alone. A rod of a million cells took
24 s of processor time to trace on 64 ranks, where it took 19, on a machine with a load of 300. Its program grew from 4.7 to 7.9 kB, and on 512 ranks from 24 to 43.

A tester found two faults of the new division. It may cut an axis that the job's leaves whole, so the third run now nudges what any stored division cuts
(`test_a_sum_that_only_the_other_division_cuts_is_nudged`). And a model that needs equal shares failed against it, though one rank's forward run agreed with the job. That
division is then the wrong one, and the result says that only the misfit was compared (`test_a_count_whose_misfit_is_not_one_ranks_fails_no_job`).

The tester also had a job refused at 60 MiB that ran at 40. Its schedules counted each phase's ranks together, and its placement each rank's fullest phase. Such a job
is now planned for the largest smaller budget that the machines can give (`test_a_budget_that_the_machines_cannot_give_every_run_is_not_all_taken`).
