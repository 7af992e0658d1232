# Checkpoints were held whole in memory

**Seen.** Saving or resuming took 130 to 246 MiB on a budget of 4. A rank with over 3 GiB could not be resumed
at all.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** A save copied the whole record of messages from disk into memory. A resume got each part as one
frame from its node, and frames have a limit.

**Fix.** A save keeps the record's index, and the writer reads one chapter at a time. A resume asks for one
piece of 2 MiB at a time, and long arrays are read straight into place. A snapshot comes first in its part, so
loading one reads no rows and no record.

**Test.** `tests/test_resident_memory.py`, and `a_saved_record_stays_on_disk_until_it_is_written` in `comm`.
No test in the project holds 3 GiB. The runtime's tests and the fuzzer read checkpoints in pieces of under 1
KiB.

**Cost.** 16 KiB more for each rank, and one exchange with the node for each piece. Checkpoints have another
layout, which needs no migration since only their own build reads them.

**Wrong guesses.** A test of the record through a real node depended on when checkpoints fell due, which on a
busy machine was 50 s apart. It was left out.
