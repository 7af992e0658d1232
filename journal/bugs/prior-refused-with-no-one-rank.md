# A model that needs two ranks could have no prior

**Seen.** With `assert comm.size > 1`, or with two components, a prior that every rank adds was refused. So was `prior / comm.size`.

**Found by** a tester of the fix for masters and servers.

**Cause.** The reference on two ranks was examined by itself, where nothing shows whether a term that both add is a copy or a share.

**Fix.** If that leaves a doubt, the reference is set beside the job, as the job is set beside it. The comparison checks the outcome.

**Test.** `test_a_model_that_needs_several_ranks_may_have_a_prior`, and `test_a_prior_that_grows_with_the_ranks_is_found_with_no_one_rank`.

**Cost.** Such a job is examined twice, which was not timed. On its fewest ranks it has no other count, and is still asked to add the prior on one rank.

**What failed.** At first the comparison could not check one guess: a term at each end of a channel has two ranks on any count, so it counted
once in both runs, and they agreed. A tester showed it. A term is now a copy only if the two counts differ in how many ranks add it.
The next tester did the same with half of a global total at each end, which that rule had spared. Sparing only a team's total was evaded too.
Such a total may be a copy or a share, and no count tells which. So it is refused as it was before, and the message says how to write either.
