# `another_life` gave an id that no node had

**Seen.** With that id, `--life` waited for ever in silence.

**Found by.** An independent test of the ledger and of access.

**Cause.** A life was named while it was still pending.

**Fix.** It is named once it is drawn, and a node that cannot find its life logs `awaiting_a_life`.

**Test.** `test_only_a_life_that_can_be_joined_is_named_or_joined`.

**Cost.** None is expected. It was not measured.
