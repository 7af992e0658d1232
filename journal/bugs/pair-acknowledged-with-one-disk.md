# A cluster of two acknowledged a removal that one disk had

**Seen.** With its one other node down, a lone controller called a removal done. Had it then lost
its disk, the old transcript on that node would have undone the removal.

**Found by.** A reading of the code, and then the simulation.

**Cause.** The transcript needs as many copies as an input, which is one in a cluster of two with a
node down.

**Fix.** A removal, revocation, share or limit is acknowledged only once the other node has the
whole transcript, or is drained. Submitting and cancelling still need one copy there, so that jobs
outlive that node.

**Test.** The scene `one of two disks`.

**Cost.** In such a cluster those commands take effect, but fail, while the other node is down. Each
also lists the transcripts of both nodes, which was not timed.
