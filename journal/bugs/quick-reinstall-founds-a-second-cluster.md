# Controllers that came back empty within seconds founded a second cluster

**Seen.** With no keepsake, three first controllers that were back within 4 s formed a new cluster while the other nodes were up. It let a revoked user in.

**Who found it.** A tester of operators' acts.

**Cause.** The other nodes greeted the first controllers only after 6 s without a leader, and a founder listens for 2 s.

**Fix.** A node greets them as soon as a heartbeat has failed.

**Test.** The scene `reinstalled at once`.

**Cost.** Each node makes a few more calls during an election.
