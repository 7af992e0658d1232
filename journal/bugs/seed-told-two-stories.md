# A seed of the simulation told two stories

**Seen.** `a_seed_tells_the_same_story_every_time` failed on a busy machine. In 10 of 24 runs, a job resumed with other timings.

**Found by.** A change to the controllers, which shifted that seed's story so that a job went on on one machine.

**Cause.** Blocks among others get no threads of their own in a simulation, but a lone block started a real one.

**Fix.** It works on its caller's thread alone there.

**Test.** That test.
