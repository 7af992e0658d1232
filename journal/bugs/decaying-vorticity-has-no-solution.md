# Decaying vorticity failed in mid-run

**Found by** an independent test of the fixes to the solvers.

**How it showed.** A model that took its mean out at the start, and conserved it, was told after some steps that its right side had one. Version 0.3.0 had run it.

**Cause.** The test of balance allowed only for the rounding of this step's terms.

**Fix.** The terms of an array of the state include those of its start.

**Test.** `test_a_state_may_keep_the_rounding_of_its_start_as_it_decays` in `python/tests/test_checked_solves.py`.

**Cost.** One more array is held through the loop. A state that is first forced up from nothing, and then decays as far, still needs `remove_mean=True`.

**A wrong guess.** At first the state's stand-ins in the second call of a step had no start, so the two calls differed and the model was refused.
