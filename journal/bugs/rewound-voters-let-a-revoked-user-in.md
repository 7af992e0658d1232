# Voters that went back let a revoked user in

**Seen.** The controllers had shrunk to one, which lost its disk. The former ones led again, and
honoured a revoked file while the only other node that knew was off.

**Found by.** An independent test of the shrinking of controllers, before any release had it.

**Cause.** Unlike a lone controller's successor, they awaited no member's revocations.

**Fix.** Before it cuts its log back, a voter notes every member as awaited.

**Test.** `test_voters_that_go_back_wait_for_the_member_that_knows_of_a_revocation`.

**Cost.** Users then wait until each member has answered or is drained, or for `salvage`.

**Wrong guess.** The successor's entries alone did nothing, since they spare a ledger's own tokens, and
this ledger keeps its id.

**Removals.** The same wait keeps users from a result whose removal the voters have lost. The scene
`rewound removal` shows that, and passed with no change.
