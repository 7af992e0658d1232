# Uploads vanished when most disks were full

**Seen.** With 27 of 30 disks full, every job failed with "upload ... is not in the store".

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** A write goes down a chunk's ranking until it finds room, but copies were counted on the first 16 nodes only.

**Fix.** Counting goes as far as reading and writing do.

**Test.** `copies_are_counted_however_many_nodes_could_not_take_them`.

**Cost.** `verify` of a result that lacks a copy asks every node.
