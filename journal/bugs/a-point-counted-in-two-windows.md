# A point on the edge of two windows counted in both

**Seen.** Thirteen hourly points gave a misfit of 13 in one run of twelve hours, and 14 in two of six. A window that lay between two casts was refused.

**Cause.** Points gave a run's start to its first step, and its end to its last. Gauges left the start out.

**Fix.** The start belongs to the run before. The slack for rounded times is now a fixed part of a step, since one that grew with the time differed between the two sides of an edge. Gauges keep their nearest step, so their windows meet half a step later, and still add up to the whole run.

A window with no observations traces its comparison under a step that never comes, so its model is checked as any other. Dropping the refusal altogether would have made a wrong `start` a misfit of 0. It stays where all the inputs' observations lie on one side of the run, and where means overlap the run but none fits in it.

**Test.** python/tests/test_windows.py.

**Cost.** A point at time 0 is left out. A wrong `start` for one set is no longer refused beside a right one, since that looks like a float that has ceased to report.
