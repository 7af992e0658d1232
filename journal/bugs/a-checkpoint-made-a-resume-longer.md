# Reading a checkpoint made a resumed reverse pass longer

**How it showed.** `a_resumed_reversal_saves_the_states_that_it_makes_again` failed in one of 30 runs, with 609 repeats where 606 were made with no checkpoints to read.

**Found by** a developer, in a run of the runtime's tests.

**Cause.** A state that was loaded stayed on the stack, however early it was, and left all later steps a snapshot short. Timing decides which states that test saves. With two snapshots and
100 steps, two such states turned 845 repeats into 1,788.

**Fix.** A state that comes before the one that the schedule wants is only a start for the way there, and is then forgotten. The choice to write the disk level again now counts its first stretch exactly.

**Test.** That test, unchanged, and `no_durable_state_makes_a_reversal_repeat_more` in `schedule`, of whose cases 16,469 failed before.

**Cost.** None was measured. The steps before such a state no longer have it as a snapshot, which the test's counts include.
