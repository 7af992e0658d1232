# A second cluster's results got the retention of the first

**Found by** an independent test of operators' tools.

**How it showed.** The backups of two clusters went into one new cluster. The first had a default retention, and the
second had never had one. The second's results were deleted once that retention had passed, and the next backup deleted
their files, in 2 of 2 runs. In the other order they stayed.

**Cause.** A cluster that has never set a retention has made no decision, so the other's holds. Only the results that
were there when a shorter retention came got a reprieve.

**Fix.** Every restored claim [brings its backup's retention](../retentions.md), and a claim that is there already takes
that if it is longer.

**Cost.** A result that an earlier backup brings back keeps that backup's longer retention, even after a later backup of
the same cluster, or a `limit` before the restore.

**Wrong guesses.** The fix of 0.4.0 spared only the claims that the cluster lacked, and only if their owner's retention had
not been chosen there. A job that both backups had then kept the first one's retention. To know what had been chosen,
`restore` also fetched the ledger, and could wait 5 minutes for a silent machine.

**Test.** `test_a_result_does_not_get_the_retention_of_another_clusters_backup`,
`a_second_clusters_results_do_not_get_the_retention_of_the_first` and
`nor_does_a_result_that_both_backups_have_get_the_shorter_retention`.
