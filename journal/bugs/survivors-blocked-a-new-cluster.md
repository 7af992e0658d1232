# Salvaged nodes blocked a new cluster, and nothing said so

**Seen.** The controllers were lost, and the operator followed the manual word for word. `salvage` first failed with
"Connection refused". Later the new controllers never founded a cluster, and logged no reason.

**Found by.** An independent test of operators' tools.

**Cause.** The nodes' file named only lost machines. The survivors greet the first controllers, which rightly found nothing
beside nodes that have a ledger. No step said to stop them, and only silent nodes were logged.

**Fix.** The manual has both steps. `salvage` says which addresses it needs, and the controller logs
`former_members_remain`. Founding beside salvaged nodes was rejected, since a plain salvage does not say that the old
controllers are gone for good.

**Cost.** None is known.

**Test.** `test_new_controllers_name_the_survivors_that_keep_them_from_founding`.
