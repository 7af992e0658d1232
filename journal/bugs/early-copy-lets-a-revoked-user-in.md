# An early copy of a controller's folder let a revoked user in

**Seen.** It answered for about a second, though the other nodes were up.

**Found by.** An independent test of the ledger and of access.

**Cause.** The copy had no record of the members yet, so nobody was asked.

**Fix.** The ledger's own members are asked too.

**Test.** `test_a_controller_with_no_record_of_its_members_asks_them_before_it_answers`.

**Cost.** None is expected. It was not measured.
