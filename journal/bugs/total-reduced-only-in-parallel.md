# A total that one rank does not reduce counted on every rank

**How it showed.** With `if comm.size > 1: total = comm.allreduce(total)`, four ranks gave four times the gradient with `compare=False`, and failed the
comparison otherwise. So did a root of `allgather`'s sum, and a mean of the ranks' means.

**Found by** a tester who ported fresh models; the mean of means by the developer.

**Cause.** A term counted once only if one rank made it by the same calls.

**Fix.** A term that several ranks make alike from collectives counts once (`terms/totals.rs`). It is left as written if a plain number that one rank lacks
scales it, as in `total / comm.size`, unless such a number also scales what the collective was given. A team's total now counts once too.

**Test.** `test_a_shared_total_counts_once_whether_or_not_it_is_compared`.

**Cost.** None was measured.

**What failed.** A tester showed five right models whose shares the first rule dropped: a share in an array's shape, in `allreduce(1.0)`, in a `/ 2` on two
ranks, and two that are scaled both before and after. Each is now left as written.
The rule is still no proof, so it edits only a job that has a reference. The same tester got 480 for 1920 from a model with a partition file, which has none.
There a total that is spread over an array, or made with a sum of ones, is now refused.
