# A calibration's gradients stayed after it was removed

**Seen.** Those that had been archived stayed for ever, and filled their owner's quota. So did those
of a cancelled calibration, and those of a finished one that it had reused.

**Found by.** An independent test of jobs and calibrations.

**Cause.** Removing and shedding looked only at the listed results. `remove` refused a job with no
result, and a gradient belonged to the calibration that had asked last.

**Fix.** The leader first recalls such gradients from the archive, and files nothing until the
command is committed. A stopped calibration can be removed, and a gradient stays with the finished
one that has used it.

**Test.** `test_archived_gradients_give_way_and_go_too` and
`test_gradients_go_with_a_cancelled_calibration_too`.

**Cost.** The first such command in a term reads every page of the archive, which was not timed.

**Wrong guesses.** A list of all its calibrations in each claim took the ledger past its limit of 3
MB.

An independent review then found that removing a short calibration took the gradients of a longer
one. They now pass to a calibration of their series that was running when they were last asked for.

A review of that rule suspected that the last asking was not enough, and three calibrations showed it. Once
the third had come and gone, removing the first took the five gradients that the second had used too. They now
pass to any listed calibration that ran between their first asking in its series and their last. So one that
never used a gradient can keep it until it is removed itself. An archived calibration inherits nothing, which costs
only their recomputation. `test_so_they_do_after_a_third_has_come_and_gone` has this.

A gradient that its owner had submitted herself was never at risk, as
`test_a_gradient_that_its_owner_has_since_asked_for_stays` shows.
