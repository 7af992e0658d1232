# A later grant gave a void file

**Seen.** After a revocation over HTTP, a `grant` during a partition gave a file that never worked.

**Found by.** A tester of the operator's tools.

**Cause.** Since no clock decides a revocation, a grant must learn its number from the cluster. It
waited for half a second.

**Fix.** It waits for ten seconds, unless every node's port is closed. First controllers note every
revocation beside their nodes' file, as `revoke` does, and `grant` reads that note.

**No fix is possible on a machine with no such note,** while the cluster stays out of reach. There the file is void, and `grant` warns of that.
In one story the grant comes before the revocation, and in the other after it. The machine holds the same in both, hears nothing, and may
read the same time from a clock that is wrong, so it writes the same file. The cluster first sees that file after both, and has the same ledger.
The file must be void in the first story, and work in the second.

**What failed.** Numbering such a file by the local clock would let a fast clock escape the next
revocation, which was the older and worse bug. Refusing would break grants before a cluster's first
start.

**Test.** `test_a_grant_waits_for_a_silent_cluster`, and the expected failure after it.

**Cost.** A grant for machines that do not exist yet may take ten seconds.

**Since.** [Grants need a running cluster](../issuers.md), and the notes are gone.
