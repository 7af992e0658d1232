# A result was deleted because its only witness was 7 minutes late

**Seen.** A retention was lifted, and the controllers then started from disks that lacked that. The one
machine that knew of it returned after 7 minutes. By then every copy of the result was gone.

**Found by.** A reading of the promises, and then an independent test on real nodes.

**Cause.** After 5 minutes the leader counted as sure, and so let nodes delete. The merger then took the
lapse for a removal, and the witness deleted its own copy too.

**Fix.** The ledger [notes who is unheard](../deleting-results.md), and no earlier result's files go until
each has been heard or drained. A merger withholds a claim that it lacks if the other ledger has set a
retention unknown to it, so `remove --undo` brings it back.

**Cost.** After most controllers start beside a dead machine, removing earlier results frees no disk until
that machine is drained. The ledger has a new field and command.

**Test.** The scenes `long absence`, `held files` and `forgotten witness`.
