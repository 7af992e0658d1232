# Python could not fetch from a salvaged node

**Seen.** `Job.result` said that the cluster could not be used.

**Found by.** An independent test of the operator's tools.

**Cause.** It first asked for a status, which needs a leader.

**Fix.** It tries the fetch before it gives up.

**Test.** `test_the_last_of_three_nodes_serves_owners_alone`.

**Cost.** It takes the status's 10 s of patience first, and a dead cluster takes that long twice.
