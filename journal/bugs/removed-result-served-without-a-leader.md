# A node with no leader served a removed result

**Seen.** It served the operator after it had been off, and the owner behind a firewall that refused
calls.

**Found by.** An independent test of the ledger and of access.

**Cause.** The operator needed no evidence, and closed ports counted as some.

**Fix.** Unless most controllers answer, reading needs `salvage`. The watch on the ends of
controllers is deleted.

**Test.** The scenes `operator apart` and `walled restart`.

**Cost.** One command after most controllers have died, for the operator too.
