# A quota ignored recorded outputs

**Seen.** A user held 64 MiB under a quota of 1.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Only gradients were foreseen.

**Fix.** Planning gives the result's size, at submission or before the first step, and it is held to
the quota.

**Test.** `tests/test_access.py`.

**Cost.** A job that was queued unplanned may be refused when it starts.
