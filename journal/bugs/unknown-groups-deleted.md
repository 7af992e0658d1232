# Sound nodes deleted what a new or old ledger did not know

**How it showed.** A lone controller lost its log, or came back on an old disk, and the other nodes deleted all inputs and checkpoints.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** A ledger calls dead whatever it does not list.

**Fix.** [A node spares the groups that its ledger may never have known](../one-identity.md#deleting).

**Test.** The scenes `diskless` and `restored` in the simulation's `operators.rs`.

**Cost.** What no ledger ever claims again stays on the disk.
