# A test's kill reached no worker

**Found by** a full run of the tests on an idle machine.

**Seen.** `test_a_resumed_rank_holds_neither_its_rows_nor_a_second_copy_of_its_arrays` waited in vain for a recovery, while the job ran on in its first epoch.

**Cause.** `psutil.process_iter` remembers its processes by id, and a full run uses each of 32,768 ids many times. A node whose id an earlier test had seen was listed
as that old process. Its command line was read afresh, so it passed for the node, but asking for its children raised an error that the harness took for its death.
Forcing an id's reuse in a namespace gave just that. That it was what happened in the failed run is inferred.

**Fix.** The harness clears that memory. Kills of a job's workers now assert that they reached a process.

**Test.** `test_a_node_is_found_though_its_id_was_anothers`.

**Cost.** None to the product.
