# A removed result lived on in a life that was given up

**Seen.** It was restored and removed, and the operator later fetched it again.

**Found by.** An independent test of the ledger and of access.

**Cause.** Only the restored group was buried.

**Fix.** The ledger lists removed jobs for two days. A node that has given up a life holds them
against its own labels, and has the old groups buried.

**Test.** `test_a_result_of_a_life_that_was_given_up_can_be_removed`.

**Cost.** About 25 bytes of the ledger for each removal. Such a node lists its results at each
start, and asks the leader every 5 s.
