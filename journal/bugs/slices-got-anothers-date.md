# A slice got another slice's date

**Seen.** With `{"observed": eta[-1], "start": eta[0]}`, the gradient for `start` bore the date of `observed`.

**Found by** a tester of the clients.

**Cause.** A dict's coordinates are gathered by name, and every input got all that have no axes.

**Fix.** Each input keeps its own. An output gets none on which the inputs of its shape differ.

**Test.** `test_slices_in_a_dict_keep_their_own_dates`.

**Cost.** None.
