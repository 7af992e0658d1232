# `salvage` said that the controllers were not lost, just after they were

**Seen.** It was refused if it was run within a second of the loss, and the controller that was left had been the leader.

**Who found it.** A tester.

**Cause.** That leader still answered the heartbeats that it was holding, and the wait before `salvage` asks the nodes did not allow for that.

**Fix.** It waits for 3 s.

**Test.** The scene `prompt salvage`.

**Cost.** It takes 1.5 s longer.
