# A drain counted on dead controllers

**Seen.** Two of five controllers were dead. `drain` said that a third could be switched off, and
the cluster then had no leader.

**Who found it.** An independent test of operators' tools.

**Cause.** Every voter that was not drained counted as staying.

**Fix.** Only those count that are up, answer, keep up with the log, and are not stopping. The drain
waits otherwise.

**Test.** The scene `needed voter`.

**Cost.** None is known.
