# Cloned folders evicted each other

**How it showed.** A machine was added by cloning a disk. The twins took each other's place at every heartbeat, and no job on them ended.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** Both had one id.

**Fix.** [An id belongs to one address](../one-identity.md#addresses). A shelf also refuses requests that were sent to another address,
so one disk cannot count as two copies.

**Test.** The scene `cloned` in the simulation's `operators.rs`.

**Cost.** None measured.
