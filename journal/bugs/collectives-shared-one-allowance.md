# Collectives shared one allowance

**Found by** an independent test of the manual's promises.

**How it showed.** On a bounded communicator, two calls of `alltoallv` or `ialltoall` in one step failed the job, though each kept to the bound. So did one `alltoall` in two sub-steps.

**Cause.** Elements are counted by context. Like non-blocking calls share one, and so do the turns of a loop.

**Fix.** A collective whose sizes are fixed has no bound, since that would save no memory. Only `alltoall_first` has one, which is multiplied by the greatest count of the loops around it.

**Test.** `test_collectives_do_not_share_an_allowance`.

**Cost.** A fixed collective that passes the bound no longer fails, and one turn of `alltoall_first` may use what the others leave. Memory is planned for both.
