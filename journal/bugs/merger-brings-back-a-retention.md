# A merger brought back a retention that had been lifted

**Seen.** One life of a ledger lifted a retention, and the other changed some other limit of the same user. The merged ledger had the retention
again, and would have deleted results by it.

**Who found it.** A tester, from the code.

**Cause.** Where both had changed the limits, each limit that was set in ours won, whether or not it was the one that had changed.

**Fix.** The longer retention wins.

**Test.** The scene `lifted`.

**Cost.** A retention that was set in one life is lost if the other changed the same user's limits, and must be set again.
