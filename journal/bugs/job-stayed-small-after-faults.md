# A job stayed on half the machines after its faults had ended

**How it showed.** In the simulation's `gale`, a job ran on two of four machines for its last 1,500 s, with no fault, and missed its limit.

**Found by** the developer who ran the whole simulation before a landing.

**Cause.** A move to more machines needed the same verdict in one window for each of the job's recoveries, on end. There were about 30, and any window in which a
machine looked like a straggler began the count again.

**Fix.** The leader's wish is counted apart from other verdicts, and at most 12 recoveries lengthen the wait.

**Test.** `gale`. **Cost.** A job with many recoveries may move to a machine that keeps failing after 70 s, where it waited longer.

**It showed again** in `gale`, for a developer. A window does not end during a checkpoint, and on slow machines each lasted for 44 to 153 s in
place of 5, so the job waited 1,176 s. The wait is now timed by the clock.
