# A job was accepted with one copy of its inputs

**Seen.** With two of three nodes drained but up, a job was acknowledged while only the third had its
inputs. The loss of that disk failed the job.

**Who found it.** The developer who gave [results their second copy](one-copy-beside-drained-nodes.md).

**Cause.** Drained nodes take no chunks, so they were left out when the number of copies was chosen.

**Fix.** An upload needs as many copies as a result. If only one node is not drained, that takes the
first, and a drained one takes a spare. Refusing the upload would have been shorter, but then no job
could be queued during maintenance.

**Test.** The scene `lone input`, which now also loses the first copy and sees the job saved.

**Cost.** A drained node can be written to. In that state the two copies are made one after the other.
Neither was timed.

**If the drained nodes are full,** the upload is refused. That is meant: with one copy the job would
not outlive a disk, and its result could not be saved before the operator acts anyway. The refusal
now names the ways out, which the scene `full spares` checks.

**Tried.** One copy was made to do if the spare could not be written. The job was then accepted, and
failed as `lost` once that copy was gone, in 8 of 8 seeds. That was undone, so
`an_input_is_taken_though_the_drained_disks_are_full` is expected to fail.
