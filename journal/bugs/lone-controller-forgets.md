# A lone controller forgot everything with its log

**Seen.** After one damaged sector, owners got "no such job", unfinished jobs were gone, and limits had vanished.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** The ledger had one copy.

**Fix.** The store has a [transcript](../transcripts.md) of it, which a lone controller reads before it answers anyone.

**Test.** The scenes `lone loss` and `two lives`, `tests/test_outliving.py`, and the storm, whose victim may now be a lone controller.

**Cost.** Two more synced writes on the way to each result. A lone controller that starts waits up to 3 s for nodes that are down.
