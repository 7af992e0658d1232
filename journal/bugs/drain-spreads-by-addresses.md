# A drain stayed on an address, and spread to other machines

**Seen.** A drained machine moved and was put back to work. Any machine that later had its old
address was drained, and carried that on to its next.

**Who found it.** An independent test of operators' tools.

**Cause.** A folder that came from another address could only add a drain.

**Fix.** Such a folder now decides both ways. Whether it is drained is what the ledger says of its
old address, or what it last heard itself if another machine has joined there since.

**What went wrong.** Lifting the drain of the old address was rejected, since the folder may be a
copy, and since the cluster would wait for a machine that is down and not drained.

**Test.** The scenes `moved drained` and `swapped drain`.

**Cost.** The cluster's format changed. An empty folder at a drained address is still drained, as a
reinstalled machine should be.
