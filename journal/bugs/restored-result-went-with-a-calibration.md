# A restored result went with a calibration

**Found by** an independent test of operators' tools.

**How it showed.** A user's gradient was backed up. On a new cluster, her detached calibration computed the same
gradient, and `restore` then reported the result as back. It was in none of her earlier series, and `remove` of the
calibration deleted it.

**Cause.** A user has one claim on a result. Where the cluster had one already, it replaced the backup's, and it said
that only a calibration had asked. A merger of two ledgers chose one of two claims in the same way, which only a unit
test has shown.

**Fix.** The claim that stays absorbs the other. It is in the series of both, and goes with a calibration only if both
do. That takes nothing away, and changes nothing if the two are alike. A release's log is applied as it was.

**Cost.** Such a result counts against its owner's quota until she removes it, as it did before the backup.

**Wrong guesses.** The first idea was to treat it as a second submission. That keeps only the latest series of the
newer claim, so the cluster's own earlier ones would have been lost. It was not built.

**Test.** `a_restored_result_does_not_go_with_a_calibration_that_has_computed_it_too` and
`a_merger_keeps_all_who_have_asked_for_a_gradient`.
