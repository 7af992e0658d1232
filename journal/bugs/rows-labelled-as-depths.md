# An output's steps were labelled as depths

**Seen.** A map that was recorded in ten steps got the depths of an input with ten layers. If that was
stored with its layers last, the steps moved to the last axis.

**Found by.** A tester of the clients.

**Cause.** An output took the axes of any input with its whole shape, rows and all.

**Fix.** The trace notes which outputs have rows, and only an input's time may label those. A map also
takes the sides of inputs that have more axes than it.

**Test.** `test_the_rows_of_a_time_loop_are_no_layers`.

**Cost.** None. A program that was saved earlier has no such note until it is traced again.
