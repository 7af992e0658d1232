# One bad spare kept a lost controller from being replaced

**How it showed.** The first spare's disk hung. The leader tried it every 30 s, and never the sound one.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** Spares were always taken in the order of their ids, and only heartbeats told whether a node was fit to vote.

**Fix.** The leader notes who has failed to store an entry for 30 s, spare or voter, and puts those last. Spares with full disks come after
those with room.

**Test.** The scene `bad spare` in the simulation's `operators.rs`, and the test in `controller/src/voters.rs`.

**Cost.** Each bad spare still costs one try of 30 s.
