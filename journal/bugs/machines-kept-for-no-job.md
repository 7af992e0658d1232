# Machines were kept for jobs that never came

**Found by.** An independent test of the service under load.

**How it showed.** With nothing running, a job was told for up to 30 s that it waited for cores. It followed the last
gradient of a series, or another user's second run of one model. Such a second run also passed its user's earlier jobs.

**Cause.** Any two jobs of one user and program within ten minutes were taken for a series. The express lane was shut
while nothing ran, which overlooked kept machines.

**Fix.** Only a named series or a calibration keeps a turn and machines, and not once it has concluded. The lane is open
beside kept machines, and a job that they keep waiting is told so. Entries that 0.5.0 logged keep the old rule.

**Tests.** `jobs_with_no_series_keep_neither_machines_nor_a_turn`, `a_small_job_does_not_wait_for_a_series_next_gradient`
and `nothing_is_kept_for_a_calibration_that_has_ended`.

**Cost.** An optimiser of the user's own must name a `series` to keep its machines between gradients. Without one it still
goes back to the same machines if they are free.
