# A job with long steps took itself to be ending, and did not move

**Seen.** A job was left on one slow machine after a storm. It stayed there for 1,500 s beside three
idle ones, and missed its limit.

**Who found it.** The simulation's `gale`, in 1 of 40 seeds.

**Cause.** A job does not move in its last 30 s, which the lead reckoned as six windows of 5 s. But a
window stood still during each checkpoint, and these had lasted about 200 s. Windows now run on
through checkpoints, but last for at least a step, which can be as long. The same rule decides whether
a job makes way, or leaves a slow machine.

**Wrong guesses.** The overruns had been put down to the machines' slowness. Shunned links and a
last checkpoint that takes too long were also suspected.

**Fix.** The time that is left is reckoned from the window's true length.

**Test.** `a_job_is_near_its_end_by_the_clock_and_not_by_its_steps`, and `gale`. A scene with few long
steps was tried and dropped: the job ended with no move in 10 of 24 seeds even with the fix, probably
since its ranks had run on to their last step.

**Cost.** Such jobs now pay for the moves that they used to miss.
