# A controller at a new address was listed as healthy, and never called

**How it showed.** `machines` showed three controllers that were up, and the loss of one other stopped the cluster.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** The ledger had the new address, and Raft's list of voters the old, under one id.

**Fix.** [An id belongs to one address](../one-identity.md#addresses). The node joins as a new machine, and the old vote is replaced.

**Test.** The scene `moved` in the simulation's `operators.rs`.

**Cost.** The old address stays listed as down, like any machine that has gone.

**What failed.** A tester of the store found two cases that this fix broke. Controllers that were restarted under other names for the same
machines all set their logs aside; now two addresses that resolve alike are one. A lone controller's replacement at another address waited
for the dead machine without end; now it waits for 20 s. Both have tests in `tests/test_identity.py`.
