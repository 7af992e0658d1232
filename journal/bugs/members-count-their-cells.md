# Members of an ensemble counted their totals differently

**Seen.** With one helper that counted both a team's cells and its ranks, a later member's mean counted once for each of its ranks. The comparison failed
that right model, and with `compare=False` it was wrong.

**Found by** a tester of the fix for sums that come in messages, which had caused it.

**Cause.** A team that the fewer ranks lack goes by another team's call on the same line, and both counts were on one line.

**Fix.** A count of ranks and any other count are told apart.

**Test.** `test_each_member_of_an_ensemble_may_count_its_cells`, with `by_a_helper`. The cost was not timed.

**Left, with no fix tried.** The same tester showed that `total * len(x) / team.allreduce(len(x))` and `team.allreduce(x.mean()) / team.size` are miscounted
in a member that no smaller run changes, and that a prior's share in a loop is refused if Python has folded a weight into the rank count.
`test_each_member_of_an_ensemble_may_share_out_a_total` and `with_a_weight` show these. Only more patterns would tell them, and each pattern here has broken another case.

A later checker showed more of this kind, some in `test_a_member_may_have_one_cell_on_each_rank`. A plain `team.sum(x**2) / team.allreduce(len(x))` is miscounted if a member has one cell a
rank, and is refused with three or more teams of a fixed size. With the shared helper, the first of those was right at 3106f26. In every layout that was tried, a
total that is added on a team's first rank and divided by a plain number was right.
