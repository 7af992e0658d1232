# A stop left two of three votes on one machine

**Seen.** One controller came back empty while another was being stopped. The new leader gave the stopping one's vote to the empty node, and kept that node's old id as a voter.
The same disk was lost again, and no majority was left for good.

**Who found it.** Seed 295 of the simulation's `reckless` storm.

**Cause.** A voter that is no member counts as sound for a leader's first seconds, since it may be yet to join. So it ranked above one that works but is leaving.

**Fix.** It counts as lost as soon as any voter is to go.

**Test.** The scene `two votes` forces the order, with a drain in place of the stop. Without the fix, the cluster has no leader at its end.
