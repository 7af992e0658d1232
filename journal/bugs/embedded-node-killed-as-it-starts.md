# A command failed if its embedded node was killed as it started

**Seen.** The command ended with "a node did not start", though one that is killed later is started again.

**Found by** a tester of the clients.

**Cause.** The command made one attempt.

**Fix.** A node that dies without a word is started again, twice at most.

**Test.** `test_an_embedded_node_that_is_killed_as_it_starts_is_started_again`, which failed before.

**Cost.** A node that always crashes is started three times before the command says so.
