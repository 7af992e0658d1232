# A renewed retention was forgotten

**Seen.** A lone controller's other nodes were full. An owner submitted a saved job again, which starts
its retention anew, and was told that it was saved. Only the controller's disk had the new start.

**Who found it.** The developer who fixed [a second owner's claim](second-owner-was-forgotten.md), by
reading the code. The simulation then showed it in 16 of 16 seeds.

**Cause.** An owner's repeat waited for no second disk, since it seemed to change nothing.

**Fix.** If the owner has a retention, the repeat waits for a second disk like any other change. Setting
a retention later is itself such a change, and takes the earlier ones with it.

**Test.** The scene `lone renewal`.

**Cost.** In that state such a repeat reports a full disk. The result is still served by its id.
