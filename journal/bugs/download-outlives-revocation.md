# A download went on after `revoke`

**Seen.** 96 MB came after the command had returned.

**Found by.** An independent test of the ledger and of access.

**Cause.** The right was checked before the first byte alone.

**Fix.** Before each piece, the node asks again if it has heard of a withdrawal or lost its lease
(`node/src/permits.rs`). The nodes of a shared folder are now told of withdrawals too.

**Test.** `test_a_download_ends_with_the_right_to_it`.

**Cost.** A look at the node's state for each 64 KiB, and a round of heartbeats for a withdrawal in
a shared folder. Neither was timed.
