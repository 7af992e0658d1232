# A removal in a disk's snapshot deleted the original

**Seen.** `remove --cluster SNAPSHOT` reached the real node.

**Found by.** An independent test of the ledger and of access.

**Cause.** A snapshot keeps inode numbers.

**Fix.** Unless it sees the folder's lock held, a client leaves a mark there with each request,
which the node must find.

**Test.** `test_a_removal_in_a_snapshot_of_a_shared_folder_leaves_the_original`.

**Cost.** Where locks are local, an empty file for each request. Whoever cannot write there gives
the cluster's file.
