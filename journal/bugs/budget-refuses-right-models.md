# The comparison made a budget too small

**How it showed.** A model that needs 4 MiB on each of 64 ranks was refused at 32 MiB, since its reference on one rank needs 139 MiB. It ran at 282d52d.

**Found by** a tester who ported fresh models.

**Cause.** The reference is chosen while tracing, when the budget is not known.

**Fix.** Before a job has an id, it is planned for its `memory` on machines without limits. If that is refused, the program without its reference is sent, with a
note that says why (`worker/src/fitting.rs`). The client does this, and the node does it for a specification that was written by hand. Dropping the reference in the
planner was rejected: a job's id leaves out its budget, so the unchecked result would have answered a later job with room to compare. A reference on the fewest ranks that fit
was not tried, since a saved program cannot be traced again. A program whose trace shows a likely mistake keeps its reference, and is refused.

**Test.** `test_a_budget_that_is_too_small_for_one_rank_leaves_the_comparison_out` and the next three in `python/tests/decompositions/test_standing.py`, and
`test_a_job_with_no_room_to_compare_is_one_job_however_it_is_sent` in `tests/test_http.py`.

**Cost.** Such a job is not checked, and says so. A job with a reference and a `memory` is differentiated once more, in the client, and a calibration does that once. That time was not measured.
At first this used all of the client's 32 threads, whose memory grew by 13 MiB over 400 gradients and failed `test_200_gradients_in_a_row_level_off`. A new thread for each job grew by 11 MiB. It now keeps four threads.
