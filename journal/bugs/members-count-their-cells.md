# Members of an ensemble counted their totals differently

**Seen.** A member's total, such as `team.sum(x**2) / team.allreduce(len(x))`, counted once for each of its ranks, and a share of one, such as
`total / (team.size * k)`, counted only once. The comparison failed such a right model. With `compare=False`, or with too many members for a reference, it was wrong.

**Found by** testers of the fix for sums that come in messages, and a checker of the first fix here.

**Cause.** Fewer ranks lack the later members, or give them the same teams. Their terms were then judged by their look: a bare total was a copy, and one with a new weight was not.

**What failed.** A count first went by the first member's on the same line, which took cells for ranks in a helper that counts both. Telling them apart by their sums then
failed a member with one cell on each rank.

**Fix.** The members run the same lines, so any team that has two sizes shows what those lines do. For each use of a plain number and each collective, `terms/members.rs` notes
the factor by which it changes between the sizes, and follows that to the term. A term that does not change counts once in each team, and one that does is left as it was written.
If no comparison would check the latter, the model is refused. The job, its reference and the fallbacks all go by the same teams. A count goes by its place among the calls on its line.
If no team has two sizes, a total is judged as with no other count.

**Wrong guesses.** At first every team with two sizes could show a share. A team across the members grows by gaining members, and so their mean passed for one. So did a mean of
`np.average`s, in which no plain number changes. A share is now shown only by the team that makes the call, if it reads the same cells in both sizes, and its ranks divide by no sum of their own.

**A tester of the fix** found two regressions. A total that a rank adds once for each of its cells, or `team.sum(x / team.size)`, passed for a copy, and was silently wrong where it had been refused.
And a mean's `1 / len(x)` was forgotten in a stack, a slice or a difference, so that a mean of such means passed for a share. Both rules were narrowed. There is now no verdict of a copy if the part is added
more than once, or in a loop whose length changes, or if what is summed is scaled, and no verdict at all if that scaling is lost. Such a total is judged by its look, as before the fix.
Of the tester's 1,451 cases, 114 were wrong before the fix and 63 are now, all among those 114. Then 697 were right, and now 940 are. But 42 that were right are refused, 22 of them for the rules of this page.

**Test.** `test_teams.py`, and the last two tests of `test_roles.py`.

**Cost.** Each rank of an ensemble is gone through three more times for each team that has two sizes, which was not timed. A share in an ensemble that has no reference is refused, where
it was wrong before. So is a mean of means in teams that always have three or more ranks, which was right, and a total over `comm.size // team.size * k`.
Those refusals were kept, since the same rules refuse shares that were silently wrong.

**Left.** A line that differs on one rank, as with `if team.size > 1`, has no like to be set against, so its total is judged by its look as before. So is a share of a team that reads other cells on fewer ranks, as a row of tiles does.
The tester also showed that, with no reference, a total counts on just one rank if each of the team's cells or both its ends add it, or as `len(x) * log(total)` in teams of one size.
With the comparison off, a mean whose scaling is lost may count on each. All were wrong before the fix too, and no other fix was tried.
To take a missing call for a plain sum would be the old guess again. In teams that always have two ranks, `total / team.size` is the same program as the half of least squares,
and to refuse that [was tried and undone](shared-terms-with-no-other-count.md).
