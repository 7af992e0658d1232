# SIGTERM to a shared folder's idle controller threw away the other nodes' work

**How it showed.** A job went from step 173,271 back to 18,824 when the signals of an allocation's end came 4 s apart.

**Who found it.** A tester of clusters.

**Cause.** A succession ends every node's life, but a leaving controller waited only for jobs on nodes that were leaving too.

**Fix.** Such a controller tells all nodes to leave, so their jobs take a checkpoint first.

**Test.** `test_jobs_take_a_checkpoint_before_a_shared_folders_controller_goes` in `tests/test_identity.py`.

**Cost.** The controller takes as long to stop as that checkpoint does.
