# Halos were written into a snapshot on its way to disk

**Found by** an independent test of blocks.

**Seen.** With no fault, two blocks stopped at a snapshot's wrong checksum, started again without the disk, and repeated 553 steps for 80. The gradient was right.

**Cause.** A state was written only after the next step had been queued, as plain ranks do to wait for the messages that cross it. A step that reaches further than
the halo begins a sweep, whose threads copied halos into that buffer between its checksum and its write.

**Fix.** No message crosses a block's state, so it is written at once.

**Test.** `test_no_halo_is_written_into_a_snapshot_on_its_way_to_disk`. It relies on the race, which it lost at its first run before the fix.

**Cost.** The write no longer overlaps such a sweep. It was not measured.
