# A switch was taken for a rank's number

**Found by** an independent test of the core, in reading the code.

**How it showed.** A model wrongly set the edge of every tile, with `0.0 if comm.rank == 0 else 1.0`. On three
ranks the job failed, as it should. On two it delivered the wrong output, and only `rank_check` said that the
output had been left out. The misfit and the gradient were still compared.

**Cause.** An output that holds `comm.rank` is [not compared](the-lowest-rank-won-a-record.md). A trace sees
only constants, and on two ranks those of the switch are the ranks' numbers.

**Fix.** On two ranks, constants are no sign of a map of owners, so the output is compared.

**Test.** `test_a_switch_on_the_first_rank_is_not_taken_for_its_number`.

**Cost.** A real map of owners needs `own=True` on two ranks, which the failure names. Only `eb.record`
takes that word, and not the methods of grids and meshes.
