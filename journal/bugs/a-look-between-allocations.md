# A look at a Slurm folder took its job from the next allocation

**How it showed.** `status --dir` started an embedded node, which stayed for the unfinished job. The next allocation's nodes called its
loopback address for ever. During an allocation, the same command took 2 minutes to end.

**Who found it.** A tester of clusters. The developer of the fix found the wait.

**Cause.** An embedded node kept its folder against all others, and its last client waited for any holder of the folder to end.

**Fix.** A node that finds a loopback address there makes `node.wanted`, and an embedded holder then stops as on SIGTERM. Any other holder
tells clients that it stays.

**Test.** `test_an_embedded_node_hands_its_folder_and_its_job_to_a_node_that_comes` in `tests/test_identity.py`.

**Cost.** A node that is started by hand in an embedded cluster's folder replaces that node, where it used to join it.
