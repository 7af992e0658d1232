# A restored calibration lost its gradients with another

**Found by** an independent review of a fix to `restore`. The code before that fix does the same.

**How it showed.** A backup had a finished calibration. Before it was restored, a longer one ran on the cluster, from the same start and in the same series. Removing that one deleted the four gradients of the restored one too. Its own result stayed.

**Cause.** A claim named one calibration. When that was removed, an heir was guessed from the times at which the claim had entered its series. For a series that both claims had, the cluster's time was kept, so no heir was found.

**Fix.** A claim holds all the calibrations that have asked for it, and goes with the last. A restore or a merger joins the two sets.

**Cost.** An id in the claim for each calibration. A gradient that more than 100 have asked for counts as its user's own, so that a claim's size stays bounded.

**Wrong guesses.** It seemed that the guess could be deleted outright. But a claim that 0.4.0 stored names only one of its calibrations, and would go with that one. And controllers apply different parts of an old log again, so they would disagree. The guess is therefore kept in `ledger/released.rs`, for those claims alone.

**Test.** `a_restored_calibration_keeps_the_gradients_that_another_has_asked_for_too`, and the seeded `removing_a_calibration_deletes_just_what_nobody_else_has_asked_for`.

**A second case,** found by reading. If 0.4.0 had itself done the restore, the claim still named only the cluster's calibration, and the guess failed as before. The guess now ignores times for a calibration that has been restored and a gradient whose receipt has been touched since it was asked for. It then goes by the series alone. So such a gradient may stay until that calibration is removed too. The test is `so_does_one_that_a_release_has_restored`.
