# Turns that never came, beside a calibration

**Seen.** There were three cases, each with the real ledger and scheduler and made-up jobs.

- A gradient that needed a whole machine waited for the end of another user's long job.
- A calibration that had been interrupted gave no turn until its next iterate, however far off.
- A detached calibration lost its machines between gradients, though the manual says that it keeps them.

**Found by.** An independent reading of the queue, which gave the first and last as leads.

**Cause.** A search gives up its memory only on an idle machine, and the long job was asked to go only if
that alone made room. A search that retraced was spared. Gradients inherited no machines, for fear that
they would keep their owner's other jobs waiting.

**Fix.** Jobs make way for a gradient that has room once its own search has gone too. No search is spared, since
[it keeps its state](search-started-over.md). The next gradient inherits the machines, but queues behind
its owner's other jobs.

**Wrong guess.** A third calibration does move the time at which a gradient was asked for. No turn reads
that. It can only make a removal delete a gradient that a second calibration had used too.

**Another user's job.** The fix first counted on every search's memory. A review then saw a job ousted for nothing,
since a search whose gradients run elsewhere never went. So a third user's job that needed its memory waited for the
calibration's end. A search is now a victim like any other, when no jobs' leaving would do, and it is kept off the
seats that [have been promised](../holding-machines.md). If it then has no room anywhere, it asks for its turn back
as a job would. `a_search_makes_way_for_another_users_job_that_needs_its_memory` and
`a_search_and_a_job_that_needs_all_the_memory_take_turns` show both.

**Tests.** `a_gradient_that_needs_its_searchs_memory_gets_a_turn_from_a_long_job`,
`a_calibration_that_has_been_interrupted_makes_way_too`,
`a_search_keeps_its_machine_between_gradients_but_not_from_its_owner`.

**Cost.** Machines stand idle between a detached calibration's gradients, for 30 s at most.
