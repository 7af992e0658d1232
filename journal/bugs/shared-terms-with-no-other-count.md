# Shared terms were miscounted where no other count showed it

**Seen.** In a model that one rank cannot run, `total / (comm.size * sigma**2)` and `allgather(x)**2 / comm.size` counted once, and so were too small by the rank count.
A prior counted for each rank if a loop's state, a choice or a stack joined it to own terms. In a team that has one size on any count, a plain prior did too, which 282d52d refused.
With such a team the result said that it was compared.

**Found by** a tester, who held 60 terms in 10 layouts against NumPy.

**Cause.** Only a term's outermost plain factors were taken for a sign of a share. Sums were taken apart only where a run on one rank showed them to be subtotals.
And if as many ranks added a term in both runs, it was taken to belong to each, though the comparison then checks nothing.

**Fix.** All three are refused while tracing, with the line and a way to write either meaning. A total may be a share if any factor divides it by the number of its ranks, and those are more than two (`terms/totals.rs`).
`terms/joined.rs` finds the joined prior. A term that as many ranks add in both runs belongs to each only if they are two, and no neighbours.

**Test.** Those of `test_roles.py` with "no other count" or "a team of one size" in their names.

**Cost.** Some right models are refused, since they are the same programs: `prior / team.size` in a team of one size, and a total that is divided by 12 on just twelve ranks.

**What failed.** The search for a joined prior first refused `prior * (comm.rank == 0)` and a `reduce` to a traced root. It now passes over weights that differ, and choices that a rank makes for itself.

At first a half on two ranks, and twice the rank count, were taken for shares of a total too, and only a division by the count for a share of a prior. Testers showed that this refused least squares on two ranks,
a mean of twelve months on six, and `prior * (1 / comm.size)` in a loop, all of which the releases ran rightly. So it was undone, and those factors are taken for what they more often are. A result that rests on that says that it was not compared.
They also showed that a channel's ends behind a server were refused, and that the first two ranks of a larger job passed for ends. Both are fixed.

**A prior behind plain weights, or in a loop's sum that goes into a collective,** was left at first. The search now follows each element's weight through a stack, so that a mask or a share
is seen for what it is, and it starts from what is given to a sum too. The test is `test_with_no_other_count_a_prior_is_found_behind_weights_or_a_sum`.
A tester of the fix found that this refused an ensemble's mean of states that share a start. So it now starts only from a sum that is added as it is, which is the same as adding what is given to it.
A prior in a sum that goes into a function, such as a square, is missed again. The weights `[3, 0.1 / comm.size]` and `[1, len(x)]` stay refused, since they are the same programs as priors with weights of 0.0167 and 4, which were silently wrong.
A stack that is squared, or is in a loop's state, is not followed: it is the same program as a rod whose two ends hold one boundary value, or a field that starts from shared values. Weights from an input may be a rank's mask.

**A total that is handed round** by `send`, `scatter` or `alltoall` counted on every rank. `terms/copies.rs` now gives a value one name on all ranks that it is sent to, and so it does the result of a call to which
each rank gives like rows. If all ranks, or all but a server, add it alike, the model is refused. It is not edited, since messages are paired only by their order in the program.
The test is `test_with_no_other_count_a_total_that_is_sent_round_does_not_count_for_each_rank`. It costs one more pass over each rank of such a model, which was not timed.
At first any two ranks were enough, which refused a flux between neighbours, a mean of two neighbours and a prefix sum. So a total that goes to only some ranks is not found.
The same tester found that a sent total still counts on each rank if it has a factor that may be a share, such as 10, or 0.5 on two ranks, as `len(own) * log(sigma)` has.
A scattered share that is folded into another number is refused, and so is a sent value that is added for each cell. Both were right before.
Following every message also refused two ranks that swap their values, so a line that brings those of several ranks is passed over.

**No fix is possible** for a share that is hidden in another number, as in `total / (0.1 * comm.size * k)` on exactly six ranks. Its trace is that of `total / (0.6 * k)`, and to refuse every factor would refuse
every weighted total. Nor can a comparison find a mistake within a team of one size, since the model has no other division of it. Such a result now says that it was not compared with one rank, and warns.
The same holds for `comm.sum(x / comm.size)`, which is also how a mean over the ranks is written, and must then count once.
A total that each rank sums from messages for itself counts on every rank, and so does one whose peers are traced. Only a run shows that such values are the same, and equal values may also be each rank's own, as on level water.
