# A folder that was once used without `--cluster` displaced the real ledger

**How it showed.** A controller's new disk was first started without `--cluster`. Started properly, its log had the higher term, and the
cluster forgot its results and limits.

**Cause.** Such a folder was enrolled in whichever cluster asked, log and all.

**Fix.** It is refused, unless the cluster's file has the folder's own keys. [The ledger's id](../one-identity.md) is a second guard.

**Test.** `test_a_folder_with_a_cluster_of_its_own_joins_no_other` in `tests/test_folders.py`.

**Cost.** The operator must delete that folder by hand.

**Found by.** The review of 282d52d that listed the known bugs.
