# Owners got nothing after three of five controllers were lost

**Seen.** `salvage` said that it had worked, and every owner got 503. The results' chunks were there, and so were two controllers.

**Who found it.** A tester.

**Cause.** A node with no leader knew owners only from the transcript, whose three copies were on the lost machines.

**Fix.** It also reads the logs of the controllers that are left, and takes the latest ledger. None will do that lacks the end of a transcript,
or the last withdrawal that the node has heard of.

**Test.** The scene `no transcript`.

**Cost.** With no leader, each controller that is left sends its whole ledger for each result that is fetched.
