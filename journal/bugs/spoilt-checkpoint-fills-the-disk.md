# A checkpoint that found no room kept the disk full

**Seen.** A job whose result fitted several times waited for room for ever, and nobody else could
store anything.

**Who found it.** An independent test of jobs on small disks.

**Cause.** Nothing told the ledger of a spoilt checkpoint, so its pieces went only once a later one
had succeeded, which they prevented.

**Fix.** The lead reports it, and its groups are dead from then on. While checkpoints find no room,
the rest between them grows from 5 s to 30 s.

**Test.** `test_a_checkpoint_that_finds_no_room_is_deleted`.

**Cost.** The first checkpoint after room is made can come 30 s late. The cluster's format changed.
