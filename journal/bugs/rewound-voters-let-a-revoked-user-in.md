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

**A second find.** An independent test of operators' tools then got in while a machine was off that had
joined after the group shrank, and so was in nobody's list. Users therefore wait for `salvage` in any
case. That also keeps them from a result whose removal the voters have lost, as the scene
`rewound removal` shows. Until then the operator is told to try again for a job that is unknown.
