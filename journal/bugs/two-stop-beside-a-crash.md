# Two of five controllers stop beside one that has crashed

This is open.

**Seen.** One of five controllers had crashed, two more stopped together, and the last two had no leader.
Nor have they in 0.3.0.

**Who found it.** An independent review of [the rule for five controllers](five-stopped-in-turn.md).

**Cause.** A controller that is down counts as stopped before the others, so all three keep their votes.

**Tried.** The group was made to shrink whenever two stop together, and the last two then led, in 8 of
8 seeds. But in another story one stops, then two, and then the last two. The first three start again,
and they then had no leader in 8 of 8, where they have one today. That was undone. Telling a crash from
a stop would not help, since a crashed machine can come back too, and
[only one side may lead](../votes-of-stopped-nodes.md).

**Fix.** There is none.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record besides that trial.

**Test.** `two_of_five_go_on_if_two_stop_beside_one_that_has_crashed`, which is expected to fail.
