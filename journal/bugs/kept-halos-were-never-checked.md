# The simulation's check of kept halos could not fail

**Found by** a developer who switched the halos' checksum off, and explained by an independent reading of the tests.

**How it showed.** The simulation passed with that checksum off.

**Cause.** The scene flipped the lowest bit of each number, which rounding erased, and took any one recovery for the right one. The storm on blocks
gave its jobs so much memory that they repeated no step, and so read no kept halo.

**Fix.** The scene flips the highest bit of each fraction, and asserts that a halo was the reason for the recovery. Twenty more storms on blocks have little memory.

**Test.** With the checksum off, the scene `damaged halos` fails on all of its three seeds, and 6 of those 20 storms give a wrong gradient and fail.

**Cost.** About 30 s of processor time in the tests.
