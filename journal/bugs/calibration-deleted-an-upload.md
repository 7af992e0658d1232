# A calibration deleted inputs that its owner was still sending

**Seen.** Under a quota, a job whose many small inputs took over 30 s to send could never be
submitted beside a calibration.

**Found by.** An independent test of jobs and calibrations.

**Cause.** Only one long request renewed a reservation. The calibration's next reservation took the
rest for abandoned, and dropped them before any gradient.

**Fix.** A search frees only gradients, and never uploads. Each input that arrives renews all that
were reserved with it.

**Test.** `test_later_uploads_neither_fail_it_nor_are_deleted_for_it` and
`each_input_that_arrives_keeps_the_rest_awaited`.

**Cost.** None is known.
