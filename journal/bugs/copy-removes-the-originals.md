# A removal in a copy of a cluster deleted the real results

**How it showed.** The folders of a cluster with one controller were copied, and started at other addresses with a file of their own.
The copy passed requests to the real leader, so `remove` there deleted the real results.

**Who found it.** A tester of the store.

**Cause.** Both controllers led ledgers with one id, and a node took whichever answered first.

**Fix.** A lone controller at a new address gives its ledger a new id. Nodes follow it only if their file names it.

**Test.** `test_a_copy_of_a_lone_controller_leaves_the_real_cluster_alone` in `tests/test_identity.py`.

**Cost.** After a true move, whatever was about to be deleted at that moment stays on the disks.
