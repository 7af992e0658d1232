# A change was acknowledged though one disk had it

**Seen.** With the other disks full, a lone controller lost its own, and a share and a removed
result came back.

**Found by.** An independent test of the ledger and of access.

**Cause.** A failure to write the transcript was passed over.

**Fix.** Such a change still holds, but its request fails by name until a second disk has it. The
transcript may use half of the store's reserve, so that a store that is full of results can still
acknowledge a removal. A drain is exempt, since it is how a cluster shrinks.

**Test.** The scene `one disk`.

**Cost.** With a lone controller and no other node that can write, changes fail.
