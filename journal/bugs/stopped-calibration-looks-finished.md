# A stopped calibration looked finished

**Seen.** One that a quota stopped, or whose command was killed, looked like one that had ended.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** The cluster knew only of jobs.

**Fix.** `calibrate` tells the cluster that it has finished, or which refusal stopped it. Any other
series with no job is shown as idle.

**Test.** `tests/test_ends.py`.

**Cost.** One more entry in the log for each calibration. The last 500 of each user are kept.
