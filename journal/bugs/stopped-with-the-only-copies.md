# Stopping nodes took silence for a stop of the whole cluster

**Seen.** Nodes got SIGTERM during the two seconds in which the others restarted. They ended at
once, with status 0 and no warning, and took the only copies of results.

**Who found it.** An independent test of the store, and an independent check of clients' records.

**Cause.** A node asked once whether any other stays, and left if none answered. It warned only of a
time-out.

**Fix.** It goes on asking until it has nothing left to hand over, or all who could take it have
said that they are stopping. It logs `handover_cut_short` whenever a chunk or a needed vote is left,
for whatever reason.

**Test.** The scenes `heirs restart`, `heirs stay away` and `node by node`.

**Cost.** Stopping a whole cluster beside a dead machine takes 25 s. The nodes of `up`, which share
a disk, do not wait.
