# Flat results raced their buffers

**What was wrong.** A sweep of flat fields could give wrong values on a crowded machine. This was in no release. `any_blocks_sweeps_and_tasks_give_the_interpreters_bits` passed in one gate and failed in the next.

**The cause.** The commit "Know a model's own sums along an axis, and make sweeps of flat fields cheaper" let stages make flat results in their buffers, and read them there in later turns. But jobs are ordered by the
rows that their stores touch, and those stages touched others. The failure went away if no buffer was reused, or if a writer waited for the end of the one before.

**The mending.** Flat results go through their rings again, since the change had gained nothing. With 36 copies of the failing seed at once, 35 failed before, and none after. Layered results are still made in place, but only
in the row that the same turn stores, and no later turn reads them.
