# A later grant gave a void file

**Seen.** After a revocation over HTTP, a `grant` during a partition gave a file that never worked.

**Found by.** A tester of the operator's tools.

**Cause.** Since no clock decides a revocation, a grant must learn its number from the cluster. It
waited for half a second.

**Fix.** It waits for ten seconds, unless every node's port is closed. **Still open:** if the
cluster stays out of reach, and the user was revoked over HTTP or from another machine, the file is
void. `grant` warns of that.

**What failed.** Numbering such a file by the local clock would let a fast clock escape the next
revocation, which was the older and worse bug. Refusing would break grants before a cluster's first
start.

**Test.** `test_a_grant_waits_for_a_silent_cluster`, and the expected failure after it.

**Cost.** A grant for machines that do not exist yet may take ten seconds.
