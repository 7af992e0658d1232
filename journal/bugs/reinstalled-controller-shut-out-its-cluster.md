# A reinstalled controller shut out the rest of its cluster

**Seen.** The only controller was reinstalled with the next release. The cluster counted as upgraded at once, and the
three nodes that held all the data were refused with `needs_upgrade`.

**Found by.** An independent test of operators' tools.

**Cause.** A new ledger took its version from its first member, before the lost one was merged in. The leader also did
not wait for absent machines if none that was up could run the cluster's build.

**Fix.** While it has not heard all the machines that it knows of, a new ledger begins with the version that is being
spoken. Only `Upgrade` raises that, and it waits for silent machines in every case. A merger keeps the higher version.

**Cost.** After an upgrade with wiped machines beside a dead one, the new formats come 5 minutes later.

**Test.** `test_a_lone_controller_that_is_reinstalled_with_the_next_release_shuts_nobody_out`.
