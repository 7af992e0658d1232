# The operator's `result` gave up before it had asked the node that had it

**Seen.** Two of three controllers came back empty, and 0 of 12 results were fetched, though the third had them all.

**Who found it.** A tester of operators' acts.

**Cause.** Each empty node was slow to say that it had no leader, and the client's patience ended before the third had its turn.

**Fix.** A request for a result makes at least as many attempts as its file has addresses.

**Test.** `test_the_operator_gets_past_controllers_that_have_come_back_empty`.

**Cost.** With no leader, a request that no node can answer takes longer to fail.

**Still open.** If the surviving disks are started at new addresses, each serves only the results that it holds whole. Nodes learn addresses from a leader, and there is
none, so no node can know where the others are. Only the client could tell them, which needs a new request, and that was not tried. Nothing is lost, and at their old addresses
they serve everything. The test is `survivors_at_new_addresses_find_one_anothers_chunks`.
