# A wiped controller was listed as one before it had a vote

**Seen.** The leader of three controllers was wiped and started. `machines` listed three controllers as
up, so a second was wiped, and no leader came.

**Who found it.** An independent test of operators' tools.

**Cause.** The new leader answered at once from its ledger, which still had the old node at that address.

**Fix.** A new leader lists the machines only once it has heard or missed each other voter. By then the
empty node has replaced the old one, and is no controller until it has its vote. One that takes longer
than that to start is listed as any machine is that has just died.

**Wrong guess.** The 4 s for which a new leader keeps an unknown voter were blamed first. They only
make the wait for the vote longer.

**Test.** The scene `wiped in turn`.

**Cost.** In the first 2 s after an election, `machines` may wait for up to 2 s.
