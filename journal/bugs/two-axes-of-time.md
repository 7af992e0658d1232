# Two axes of time were not lined up

**Seen.** A model saw one input as `(time, step, y, x)` and another as `(step, time, y, x)`.

**Found by** a tester of the clients.

**Cause.** All other axes took the order of the largest input, but those of time kept their own.

**Fix.** They are ordered in the same way.

**Test.** `test_two_axes_of_time_are_lined_up`.

**Cost.** A model that was written for the two different orders must be changed.
