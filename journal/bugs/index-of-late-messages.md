# The index of late messages is outside the budget

**How it shows.** A rank holds about 130 bytes for each page of late messages on disk. No budget is charged for that, so a rank that fills its budget passes it by about 4 MiB for each GiB on disk.

**Found by** a tester of clusters, when it was [hundreds of times larger](late-messages-filled-the-disk.md). Filling the pages and sharing their lists was the attempt, and made it small but not bounded.

**Why it is open.** The plan cannot charge for it, since data decides the delay. These were weighed, and the third was tried.

| Option | Outcome |
|---|---|
| Take it from the room that a queue has in memory | A model whose program shows no lateness has none, and that is the case in which messages go to disk. |
| Give up snapshots to pay for it | It keeps the budget by passing `--max-recompute`, for a few kilobytes at first. |
| Stop the job | It fails jobs that have the memory and the disk. In a trial that made the warning a failure, the job of the test below lost its right gradient, and had passed its budget all the same. |
| Put the index on disk too | The only one that keeps every limit. Snapshots share pages by counted references, which would have to go to disk as well, under the code that matches messages. A mistake there is a wrong gradient. |

**What is done.** The index now counts in a result's `peak_rank_bytes`, shared among a worker's ranks, and the result warns if that passes `--memory`.
`an_index_of_late_messages_that_passes_the_budget_is_reported` in `runtime` has that. It costs two counts for each page.

**Test.** `the_index_of_a_queue_on_disk_keeps_within_its_room` in `comm` is expected to fail.
