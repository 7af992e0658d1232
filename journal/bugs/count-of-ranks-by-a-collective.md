# A count of ranks from a collective was guessed at

**Seen.** `total / (2 * comm.allreduce(1.0))` failed the comparison, and with `compare=False` was off by the rank count. So were
`total / (allreduce(1.0) * len(x))` and `total / allreduce(1.0 if rank == 0 else 0.0)`, which 282d52d ran rightly.

**Found by** the checker of an earlier fix, which had caused some of these.

**Cause.** A collective's result was taken to be that of one rank. Two patches had listed the forms in which it is a count instead.

**Fix.** The patches are deleted. A collective of plain numbers is worked out while tracing (`terms/counts.rs`). If its result is not that of one
rank, the rules see the number in its place, and treat it as they do `comm.size`. The job's own program keeps the collective.

**Test.** Eight more forms in `test_a_shared_total_counts_once_whether_or_not_it_is_compared`.

**Cost.** A model with such a count is copied once while it is traced. That was not timed.

**What failed.** Of random terms with two such factors, some right ones still fail the comparison. None gave a wrong answer with it on.
They have two counts that cancel or that multiply a mean of means.
A few of those had passed by luck. Working out every plain collective was rejected, since subtotals of areas round apart.

**No fix is possible** for `total / inputs["parts"]` in a model that cannot be traced on fewer ranks. Its trace is that of `total / inputs["sigma"]`
but for the name, and there is no other count to try. The manual's rule decides: what all ranks add alike counts once.

**The tester of this fix** showed that it took a tide's sum, which is only rounding, for a count, since two such sums differ by more than any part of
their size. Only sums of whole numbers are now worked out.

**Sums of what all ranks hold** were left: `total / allreduce(k)`, `total / allreduce(0.5)` and `total / allgather(1.0).sum()` failed the comparison, and were off by the rank count without it.
If every rank gives what one rank gives, the rules now see `comm.size` times that (`terms/repeats.rs`), and they see the sum of a gathered count as a number.
Two such sums that are multiplied or divided are left alone, since a weighted mean is that of one rank. The same test has thirteen more forms, of which seven failed before.

**Its tester** showed that in an ensemble of teams, every member but the first took `team.allgather(len(x)).sum()` for a count of ranks, since one rank lacks their calls. `team.allreduce(len(x))` had had that fault before.
Such a call now goes by the first member's at its line. The test is `test_each_member_of_an_ensemble_may_count_its_cells`.
