# A quota failed a calibration that had been accepted

**Seen.** A later job of its owner took all the room of its gradients, and it then failed with
nothing left. So did one whose quota had room for just one gradient.

**Found by.** An independent test of jobs and calibrations.

**Cause.** A calibration held no room for its next gradient, which was refused like any new job. Its
latest gradient never gave way, even once it had been read.

**Fix.** A calibration is charged for one gradient and its parameters from the start, and its
gradients are never refused. When it asks for the next, the latest may give way too.

**Test.** `test_the_least_quota_that_accepts_it_sees_it_through` and
`test_later_uploads_neither_fail_it_nor_are_deleted_for_it`.

**Cost.** A quota that is too small now refuses the calibration at once. The cluster's format
changed.
