# A slice got another slice's date

**Seen.** With `{"observed": eta[-1], "start": eta[0]}`, the gradient for `start` bore the date of `observed`.

**Found by** a tester of the clients.

**Cause.** A dict's coordinates are gathered by name, and every input got all that have no axes.

**Fix.** Each input keeps its own. An output gets none on which the inputs of its shape differ.

**Test.** `test_slices_in_a_dict_keep_their_own_dates`.

**Cost.** None.

**Caused by the fix.** A tester of the fix found that a result for two such slices could not be saved, since a dataset has one coordinate of each name.
It now drops the lone values on which its arrays differ, or whose name is that of an axis. The test is `test_a_result_of_several_slices_is_saved`.
