# Commands gave up beside a sound cluster

**Seen.** `revoke` beside the leader's hung disk, and `verify` beside a holder whose ports were blocked, failed after 26 to 40 s.

**Found by.** An independent check of clients' histories.

**Cause.** Each waited for that one machine for longer than the 20 s for which a client waits. So did the search for a label,
which the operator's `remove` and `result` make for an id that the ledger lacks.

**Fix.** The leader waits 2 s for its own list of revocations, which the other controllers' logs have too. Counting copies
and searching for labels wait 8 s for a node, and do not ask it again.

**Cost.** `verify` does not count a copy whose holder takes over 8 s to read one chunk.

**Test.** `counting_and_searching_wait_for_a_silent_node_for_less_than_a_client_does`. Only the script that found it shows
the hung disk, which needs a frozen file system.
