# A node that was cut off served removed results and revoked users

**Seen.** After five minutes without a leader, a node gave users whatever its transcript listed. After a cut of a second that ended as the
controllers died, it did so at once.

**Who found it.** The first was a known cost of serving results with no leader. A developer found the second while fixing it.

**Cause.** A long silence was taken for a loss of the controllers. Closed ports were taken to show that nothing had been missed before they closed.

**Fix.** [Leases](../leases.md), and `ebbtide salvage` where a lease cannot be had.

**Test.** The scenes `long apart`, `brief cut`, `one by one`, `stale list`, `firewall` and `survivor`, and `tests/test_outliving.py`. Half of `survivor`
used to demand service after five silent minutes. It now demands a refusal then, and the same answers as before after `salvage`.

**Cost.** That entry lists it.
