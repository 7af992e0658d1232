# A second cluster's results get the retention of the first

This is open.

**Found by** an independent test of operators' tools.

**How it showed.** The backups of two clusters went into one new cluster. The first had a default retention, and the
second had never had one. The second's results were deleted once that retention had passed, and the next backup deleted
their files, in 2 of 2 runs. In the other order they stayed.

**Cause.** A cluster that has never set a retention has made no decision, so the other's holds. Only the results that
are there when a shorter retention comes get a reprieve. The rule for [a retention that was
reset](reset-retention-came-back.md) covers only the backups of 0.3.0 and before, which cannot show a reset.

**Fix.** There is none, and no code was tried. If each result brought its own cluster's retention, it would also escape one
that the operator had set before the restore. If "never set" counted as a decision, any such backup would lift the retention.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record.

**Test.** `a_second_clusters_results_do_not_get_the_retention_of_the_first`, which is expected to fail.
