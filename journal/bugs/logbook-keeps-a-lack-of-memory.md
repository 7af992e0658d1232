# The logbook kept a lack of memory

**Seen.** Trial steps that ran out of memory were replayed as the model's failures in a call with
plenty.

**Cause.** Both arrive as `RunError`.

**Fix.** A lack of memory ends the call with `Refused`, since stepping round it would make the
answer depend on the budget. Any other failure is kept with its budget, and is replayed only under
the same one.

**Test.** `test_a_lack_of_memory_is_no_failure_of_the_model`,
`test_a_failure_is_tried_again_with_another_budget`.

**Cost.** Failures in older logbooks are computed once more.

**Found by.** The review of 282d52d that listed the known bugs.

Late messages now wait on disk, so the first test has a model that passes the bound on what a rank may leave waiting.
