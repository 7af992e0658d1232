# The operator's `result` gave up before it had asked the node that had it

**Seen.** Two of three controllers came back empty, and 0 of 12 results were fetched, though the third had them all.

**Who found it.** A tester of operators' acts.

**Cause.** Each empty node was slow to say that it had no leader, and the client's patience ended before the third had its turn.

**Fix.** A request for a result makes at least as many attempts as its file has addresses.

**Test.** `test_the_operator_gets_past_controllers_that_have_come_back_empty`.

**Cost.** With no leader, a request that no node can answer takes longer to fail.

**Survivors at new addresses** each served only the results that they held whole, since nodes learn addresses from a leader. `salvage` now passes on the addresses
in its file, and each node is told of all that answered. The test is `survivors_at_new_addresses_find_one_anothers_chunks`.
