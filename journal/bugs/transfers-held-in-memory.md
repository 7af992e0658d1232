# Slow transfers held gigabytes

**Seen.** Slow readers and stalled uploads had no cap and no time limit, and two costly forms held
up all others.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Each body was held whole.

**Fix.** Bodies share 256 MiB, and the rest go in pieces or by way of the disk. A user has eight
turns and one converter. A transfer that stalls for a minute is dropped.

**Test.** `tests/test_transfers.py`.

**Cost.** A result that finds no room in memory is read twice.
