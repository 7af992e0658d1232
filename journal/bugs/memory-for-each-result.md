# A node's memory grows with the results on its disk

This is open.

**Found by.** That is not on record.

**Seen.** With few jobs listed, a node still grew with each job.

**Cause.** A profile of the heap after 3,000 small jobs, with 20 listed, found 8.6 MB in use.

| What | KiB | Goes |
|---|---|---|
| The ledger's pins of inputs and pages | 2,600 | After an hour |
| Repair's record of each input, page and result | 1,600 | With its files |
| The log's cache | 1,100 | At most 16 MiB |
| The ledger's snapshot | 500 | With the pins |
| Entries for workers' payloads | 300 | A fixed time after each job |

Only repair's record of the results lasts. Counting two records a job, it takes about 0.3 KiB for each
result of which the node has a chunk, and so 300 MB for a million.

**Fix.** There is none. A drain ends only once every result has been counted since it began, and those records
say which have been. A cursor over the disk could replace them, but that is a new design of repair.
None has been tried.

**Wrong guesses.** None is on record.

**Test.** `upkeep_takes_no_memory_for_each_result` in `crates/store/tests/store.rs` counts the heap, and is expected to fail.
`test_ten_times_the_jobs_take_no_more_of_a_node` holds a node's growth with few jobs listed.

**Cost.** No fix is in place, so none has been paid.
