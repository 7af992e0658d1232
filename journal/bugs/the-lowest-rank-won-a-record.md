# An output that changed with the rank count was delivered

**Found by** an independent test of rank counts.

**How it showed.** A peak was 7 on one rank and 2 on two, with no warning, and `rank_check` began
with "proved".

**Cause.** An output that was not proved was compared only if the misfit was, and a difference was
only named.

**Fix.** Every output is proved or compared, and fails the job as the misfit does, unless it has
`own=True` or a place for each rank.

One that holds `comm.rank` itself needs no word either.

**Test.** `test_an_output_may_change_with_the_ranks_only_if_it_says_so`.

**Cost.** A model with a proved misfit and an unproved output now runs twice. A diagnostic of one
rank needs the word.
