# A job that could not shrink never made way

**Seen.** A job that had asked for every machine, or had the only core, kept a user with no cores
waiting for hours.

**Found by.** An independent test of jobs and calibrations.

**Cause.** No move was allowed that only swapped who had more, lest the two swap for ever.

**Fix.** A user with no cores may take a turn from those who have had more of late. The job that
made way rests for 2 minutes before it asks again, and twice as long each time that it has taken its
turn back, up to 16 minutes.

**Test.** `a_long_job_makes_way_whatever_machines_either_has_asked_for`.

**Cost.** Each turn costs a checkpoint and a start.

**Wrong guesses.** Doubling the rest at every swap, with no limit, let three short jobs of one user
leave the other 2,713 s of four hours against 12,712. And a swap after 2 s stopped a large job
though short ones were ending all the time, so there it now takes 30 s.
