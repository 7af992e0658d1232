# A model that needs even shares was compared with a count that has none

**How it showed.** A sweep whose colours come from the local row is right on 1, 2, 4 and 8 ranks. With no room for one rank, the job on 8 was held against 3, and failed.

**Found by** a tester who ported fresh models.

**Cause.** The other counts were chosen to share no cuts with the job, whether or not the model is right on them.

**Fix.** If the job's plain arrays hold the numbers of one rank's between them, a count whose arrays do not is passed over, for one that divides the job's.

**Test.** `test_a_model_that_needs_even_shares_runs_with_no_room_for_one_rank`.

**Cost.** Such a model is compared with a count that has only cuts of the job's.
