# The last controller cannot go on if it has missed a stop

**Seen.** Nodes were stopped in turn, and `salvage --for-good` gave the last no leader. The leader's disk
had taken 0.4 s for a write. With links that took up to 0.25 s, the simulation did the same in 19 of
90 seeds.

**Who found it.** An independent test of operators' tools.

**Cause.** In five of six such seeds that were examined, a node had ended before any leader had logged
its stop. In the sixth, the last node had no vote yet. The last log then looks like that of a controller that was cut off, while the others went on.
Such a log may lack results, removals and revocations, so it is not given the votes.

**Fix.** The check asked that all but a minority had logged their stop. It now asks only that the lost voters which
the log shows as staying are no majority. They can then have committed nothing without a survivor, unless one
that had gone came back, which was possible before too. So the last stop need not be in the log.

**Cost.** None is known. `--for-good` now also works if the controllers crashed one after another.

**What is left.** If the last log shows none of the stops, it still looks like that of a controller that was cut off
from a sound majority, and is not given the votes. Results are then served, and a backup can be restored.

**Test.** The scene `unlogged stop`.
