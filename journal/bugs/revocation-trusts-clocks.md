# A fast clock escaped a revocation

**Seen.** `revoke` said that it was done, and missed a file that was granted on a fast clock.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Both commands went by their own machine's clock.

**Fix.** A grant takes the number after its user's revocation, and a revocation is above every date
and every earlier number.

**Test.** `tests/test_access.py`.

**Cost.** `grant` asks the cluster, and waits half a second for one that is down.
