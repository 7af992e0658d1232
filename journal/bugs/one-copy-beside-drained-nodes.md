# A result was saved with one copy beside drained nodes

**Seen.** With two of three nodes drained but up, a result was called saved with one copy, and was
lost with that disk.

**Who found it.** An independent check of clients' records under faults.

**Cause.** Drained nodes were left out when the number of copies was chosen.

**Fix.** A result needs two copies while the cluster has three machines that are not both drained
and switched off. The job waits, and its status says why.

**What went wrong.** Inputs and the ledger's transcript were to get the same rule. Then no job could
be queued while machines are drained for maintenance, so they kept the old one. Inputs were
[mended later](inputs-beside-drained-nodes.md).

**Test.** The scene `drained but up`.

**Cost.** Such a job holds its machine until a drain is undone or a drained node is stopped.
