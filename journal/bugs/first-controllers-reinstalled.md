# Reinstalled first controllers founded a second cluster

**How it showed.** The three first controllers were drained, wiped and started together. They let a revoked user in, and after a restart
the other nodes followed them, and owners got "no such job". A file edited to name one node did the same.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** Founding asked only the first controllers, and nodes obeyed any leader that had the key.

**Fix.** [A ledger has an id, and founders are greeted](../one-identity.md). The number of controllers comes from the cluster's record.

**Test.** The scenes `reinstalled`, `reinstalled apart` and `edited` in the simulation's `operators.rs`.

**Cost.** A new cluster on real machines forms 2 s later. A request between nodes carries about 50 more bytes.

**Wrong guess.** A founder that was cut short could reuse an id that it hears of. But wiped founders hear the live ledger's id too.
