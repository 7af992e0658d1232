# Former controllers led a second cluster beside an empty node

**Seen.** Two of three controllers stopped, and the third shared its vote with two new machines. It was
then wiped, and the first two returned behind a cut. They elected a second leader, which served the
operator a removed result.

**Who found it.** A reading of the code, and then the simulation.

**Cause.** An empty node at the last voter's address was taken to show that nobody led. It shows nothing
of where the vote had gone before.

**Fix.** Logs go back only after `salvage --for-good`. That alone did not pass the scene: the empty node
also counted as a controller that says it has no leader. It no longer does.

**Test.** The scene `passed votes`.

**Cost.** After the loss of the last voter's disk, the cluster has no leader until the operator gives
that word. Users already had to wait for a `salvage`.
