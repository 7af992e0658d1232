# A job's only checkpoint was deleted for a result that still could not fit

**Seen.** Two of three disks were full. The result had no room for its second copy, and the job gave up
its last checkpoint, which freed nothing that could take one.

**Who found it.** An independent test of an operator's faults, before any release.

**Cause.** The room of all the disks was added up, though two copies need two disks.

**Fix.** The store goes disk by disk. Each counts only for the chunks that it lacks, with the room that
its own part of the checkpoint would free.

**Test.** `a_second_copy_needs_room_on_a_second_disk`.

**Cost.** None that was measured.
