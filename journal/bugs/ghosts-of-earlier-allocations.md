# A job waited for the machines of earlier allocations

**How it showed.** In a Slurm folder that had been used before, a job too large for its machines was not refused. It waited until the allocation ended.

**Found by** a tester.

**Cause.** A shared folder's nodes are new at each start, so earlier ones stay in the ledger as down for a day, and their memory counted as that of machines which may return.

**Fix.** There, only a job that has a checkpoint, or that a fault has stopped, waits for more machines.

**Test.** `a_shared_folders_earlier_nodes_are_no_prospect` in the controller. **Cost.** None.
