# The last controller cannot go on if it has missed a stop

This is open.

**Seen.** Nodes were stopped in turn, and `salvage --for-good` gave the last no leader. The leader's disk
had taken 0.4 s for a write. With links that took up to 0.25 s, the simulation did the same in 19 of
90 seeds.

**Who found it.** An independent test of operators' tools.

**Cause.** In five of six such seeds that were examined, a node had ended before any leader had logged
its stop. In the sixth, the last node had no vote yet. The last log then looks like that of a controller that was cut off, while the others went on.
Such a log may lack results, removals and revocations, so it is not given the votes.

**Fix.** There is none. Without that check, `--for-good` would make any stale controller the leader. No code
was tried for this. The command now says that there is no leader, and results are still served.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record.

**Test.** `the_last_controller_goes_on_though_it_has_missed_a_stop`, which is expected to fail.
