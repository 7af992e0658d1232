# A failure's outputs lacked other ranks' records

**Seen.** `RunError.outputs` was empty if rank 0 had recorded and a later check failed on rank 1, or
if the name was recorded again after the check.

**Who found it.** An independent test of inputs and results.

**Cause.** Outside the loops, the program was cut by the names that the failing rank had recorded.

**Fix.** It is cut by place. Another rank has passed the collectives that the failing one had
finished, and their common records, and goes on from there to the failing line.

**Test.** `test_they_have_what_any_rank_recorded_first`.

**Cost.** Speed was not measured.

**What failed.** The first fix stopped a rank that lacks the failing line at its last collective.
It now goes on until it steps over that line, or needs a message.
