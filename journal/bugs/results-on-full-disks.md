# No result was served from disks that were really full

**How it showed.** With every disk filled to the last byte, controllers crashed at a small request, and an embedded node could not start.
With only the leader's disk full, a revocation was refused though it held.

**Who found it.** The review of 282d52d that listed the known bugs. A tester of clusters met the revocation again.

**Cause.** Serving a result needs a leader, and so a vote, an entry and a published address. The store left 16 MiB for those, but other
programs do not.

**Fix.** A node holds a ballast file, gives room from it to any such write that finds none, and takes it back when it can. A node whose
ballast is used up runs without its log. Preallocating the log's own file was the alternative, but redb shrinks that file, and it would not
cover a start.

**Test.** `tests/test_full_disks.py`, on real small file systems.

**Cost.** 4 MiB in each folder. A folder whose disk was already full when it was upgraded has no ballast until
there has been room once.

**What failed.** The ballast first grew with the log, which the test of 200 gradients in a row took for a leak.
