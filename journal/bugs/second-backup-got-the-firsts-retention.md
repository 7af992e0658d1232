# A second cluster's results got the retention of the first

**Found by** an independent test of operators' tools.

**How it showed.** The backups of two clusters went into one new cluster. The first had a default retention, and the
second had never had one. The second's results were deleted once that retention had passed, and the next backup deleted
their files, in 2 of 2 runs. In the other order they stayed.

**Cause.** A cluster that has never set a retention has made no decision, so the other's holds. Only the results that
were there when a shorter retention came got a reprieve.

**Fix.** If its owner's retention is shorter than in the backup, and was not chosen on this cluster, `restore` gives a
claim the backup's as a reprieve. That only lengthens a life, changes no limit, and ends when the operator sets a
retention. The command puts it into the receipt that it sends, so logs are applied as before.

**Cost.** A result that an earlier backup brings back keeps that backup's longer retention, even after a later backup of
the same cluster. That was already so in the other order. Where the retention is shorter, `restore` fetches the ledger,
and can wait up to 5 minutes for a silent machine, as `backup` does. A retention that the operator sets during that
restore does not hold for the results that are still to come.

**Wrong guesses.** It seemed that a result which brought its own retention must also escape one that the operator had
set before the restore. But the ledger knows which limits were decided on it.

**Test.** `test_a_result_does_not_get_the_retention_of_another_clusters_backup`,
`a_second_clusters_results_do_not_get_the_retention_of_the_first` and
`a_restored_result_gets_the_retention_that_the_operator_has_chosen`.

## What is left

If both backups have the same job of the same user, the claim that is there stays, with its retention. Taking the longer
reprieve of the two could undo a retention that the operator had set, so that was not built.
`nor_does_a_result_that_both_backups_have_get_the_shorter_retention` is expected to fail.
