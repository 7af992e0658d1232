# A traced program kept gauges in cells that its model would not

**Seen.** The latitude gained `bounds` after the trace. The model moved a gauge to the next cell, and its program did not.

**Found by** a reading of what a trace can reach.

**Cause.** `WatchedDataset` passed on whatever it had no question for, such as the attributes that choose a map's coordinates.

**Fix.** It is no `Dataset` any more, and passes nothing on. What places a map's cells is one question. A program with gauges no longer depends on the coordinates of every other input, as it did by accident.

**Test.** `test_what_places_the_gauges_is_asked_again`, `test_a_trace_can_ask_nothing_that_is_not_noted`.

**Cost.** Not measured. Earlier programs get the check when they are traced again.
