# A loop that started near its answer had a rough slope

**Found by** the review that listed the known bugs.

**How it showed.** A `while_loop` found the right level after a spin-up, with a slope of -2.09 for -4.

**Cause.** It has the derivative of the turns that it took, and the slope had started from nothing.

**Fix.** A loop is watched if it goes on while a magnitude is above a small number. A call is rough if an unknown moved by under 1e-3 while the cotangent of its start, or the last change of its tangent, stayed large. The job fails if some call at a line was rough and none was sound. Failing at any rough call was the first plan, but a cold start that comes to rest has many, and its slopes are right. `stop_gradient` in the test says that the turns are meant. The first sums took in a block's margin, where the unknown drifts.

**Test.** `python/tests/test_warm_loops.py`.

**Cost.** A few sums for each call, and in a tangent for each turn. That was not timed.

**Left open.** One sound call excuses the rough ones at its line, which still count as kinks if they take no turn. Telling them apart needs the slope that each start brings, which no reverse pass has.
