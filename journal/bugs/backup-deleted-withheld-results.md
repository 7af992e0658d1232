# A backup deleted the files of results that were only withheld

**Seen.** After a merger had withheld a result, the next `backup` dropped it, though nobody had yet
said whether it was to go.

**Found by.** A reading of the code, and then a test on real nodes.

**Cause.** A result that the cluster had had, and did not list, counted as removed.

**Fix.** The earlier backup's receipt stands in for a withheld result, until that is removed or
brought back.

**Test.** `test_a_folder_that_a_return_has_missed_deletes_no_result`.

**Cost.** None is known.
