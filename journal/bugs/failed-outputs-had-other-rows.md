# A failure's outputs did not end at the failure

**Seen.** `RunError.outputs` lacked the last rows if steps were grouped. It had rows of a second loop after a NaN term in the first. It lacked what was recorded between a loop and a check.

**Found by** an independent test of inputs and results.

**Cause.** The shortened program rounded down to whole groups, left out the terms that show a wrong guess of the loop, and always ended with a loop.

**Fix.** The places that are tried are those of the failing line, and they keep all earlier checks and terms. The last group runs, and records only its steps before the failure. Outside the loops, the records before the line stay.

**Wrong guess.** Each rank first counted the last loop's turns from its own records, but only one may have any. And in a group, `Step` is not the number of the turn.

**Test.** `test_so_they_do_amid_a_group_of_steps`, `test_they_end_wherever_the_failure_is`.

**Cost.** A line that is in several places may take one run for each. That was not timed.
