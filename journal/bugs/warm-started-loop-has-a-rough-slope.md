# A loop that started near its answer had a rough slope

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** the review that listed the known bugs.

**How it showed.** A `while_loop` found the right level after a spin-up, with a slope of -2.09 for -4.

**Cause.** It has the derivative of the turns that it took, and the slope had started from nothing.

**Fix.** A loop is watched if it goes on while a magnitude is above a small number. A call is rough if an unknown moved by under 1e-3 while the cotangent of its start, or the last change of its tangent, stayed large. The job fails if some call at a line was rough and none was sound. Failing at any rough call was the first plan, but a cold start that comes to rest has many, and its slopes are right. `stop_gradient` in the test says that the turns are meant. The first sums took in a block's margin, where the unknown drifts.

**Test.** `python/tests/test_warm_loops.py`.

**Cost.** A few sums for each call, and in a tangent for each turn. That is dear beside light turns. A reverse pass with two or three such turns in each step took 8.5, 9.4 and 6.5 forward runs, in turn with 3.9, 4.1 and 4.0 in 0.3.0, on a shared machine. With the test hidden it took 3.0 and 3.5. `plan` leaves those sums out. No cheaper watch was tried, and `a_watched_loop_passes_five_forward_runs` is expected to fail.

[Warm calls beside cold ones](a-cold-call-excused-a-warm-one.md) came later.
