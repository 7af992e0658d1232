# A snapshot that was damaged in memory gave a wrong gradient

**How it showed.** One bit was flipped in a snapshot while its stretch was being reversed. The worker noticed, the job resumed, and its gradient was 4 to 10% off. A flip in a snapshot that the reverse pass had made was not noticed at all.

**Found by** an independent test of the manual's promises.

**Cause.** A snapshot was compared with its checksum only when the reversal came down to it. By then, checkpoints had been saved with an adjoint that rested on it. Only the first pass took checksums.

**Fix.** Every snapshot gets a checksum when it is made or loaded. Before a checkpoint, a rank also compares those from which it has repeated steps since the last.

Discarding the reverse checkpoints once damage is noticed would be cheaper. But a crash between the checkpoint and that moment would hide the damage.

**Test.** `test_a_snapshot_that_is_damaged_while_in_use_changes_no_bit`.

**Cost.** Two more checksums of the state for each reversed step. On a crowded machine, four gradients of the coastal model on one plain rank took 13.5 to 15.3 s of processor time, against 12.3 to 15.2 s in the release. Fixed fields, the adjoint and a step's temporary arrays still have none.
