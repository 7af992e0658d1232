# A slow machine was noticed late

**How it showed.** The simulation's `uneven` and `drift` failed on a few seeds, just past their limits.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** A move needs three readings of the machines' speeds, which were 16 steps apart, and then a last checkpoint. In `uneven` that took 55 steps, of a job of 400.

**Fix.** Readings are 12 steps apart. Two machines' errors from steps that are under way then come to a sixth, and a move needs a fifth.

**Test.** `uneven`, whose limit is about 666 s. On 48 seeds it took 638 to 663 s before, and on 20 of those it takes 631 to 649 s now.

**Cost.** Where steps take more than 30 ms, speeds are judged on a quarter less evidence.

**What failed.** `drift` still failed on 2 of 14 fresh seeds, where a machine slowed at about 39% of the job. A stretch could only begin and end at readings, so a watch
of 28 steps took 48, by when a move no longer paid. Readings are now taken at every step, at most twice a second, and each half of a watch still has 12 steps.
The scene `late drift` has it.
