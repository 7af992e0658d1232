# A cancelled job's row changed with another's run

**Seen.** Once the other owner's run was saved, the row vanished or took his times. Until then the
operator's list named both.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** A receipt kept only the names of those who had left.

**Fix.** It keeps their claims, and lists show those who still want a job.

**Test.** `tests/test_ends.py`.

**Cost.** A larger receipt for such jobs.
