# Controllers that were all restored elected nobody

**Seen.** All three controllers were put back from one backup while a fourth node ran on. There was never a leader, and no log said why.

**Who found it.** A tester.

**Cause.** A restarted controller votes for no log that lacks an entry which any node has heard to be committed. Here no log had it.

**Fix.** Such an entry is awaited only while some controller is silent, and for five minutes at most. `awaiting_a_longer_log` names that
controller. The new leader then takes what it lacks from the transcript.

**Test.** The scene `all restored`.

**Cost.** If the only holders of the entry and of its transcript stay away for five minutes, the cluster goes on without it until they return.
