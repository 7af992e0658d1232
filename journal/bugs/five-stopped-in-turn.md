# Five controllers that were stopped in turn could not lose two

**Seen.** Five controllers were stopped one after another, and the first three were started again.
They elected no leader. Version 0.3.0 did.

**Who found it.** An independent test of stopping.

**Cause.** Nodes that stop in turn [keep their votes](../votes-of-stopped-nodes.md), but that rule
applied only once a single node stayed. So the third stop shrank the group to three, of which the last
two were a majority. Only a shrink to one could be taken back, so `salvage` did not help either.

**Fix.** The rule holds whenever a minority stays, and any shrink can be taken back. If the last two are
left, `salvage --for-good` gives the votes to one of them: the one with the longer log, and in a tie
the last leader. No other log can still grow, so both come to the same choice.

**Test.** The scenes `five in turn`, `last two` and `last voters`.

**Cost.** If three of five are stopped in turn, the other two have no leader, as in 0.3.0. A node that
keeps a needed vote stays 2 s longer. Without that, the next one might not hear of it, and waited 25 s.
