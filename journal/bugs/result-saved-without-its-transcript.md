# A result was called saved while one disk had its record

**Seen.** If the other disks filled up between a result and its piece of the transcript, the job was
reported as saved. It would have been unfinished again after the loss of a lone controller's disk.

**Found by.** A reading of the code, and then the simulation.

**Cause.** Full disks, or an age of 5 minutes, excused the transcript, so that old results would be
served.

**Fix.** A lone controller shows a job that was saved in its present term as `saving`, with a note,
until the store has the record.

**Test.** The scene `lone receipt`.

**Cost.** Such a result waits for room, as it would have a moment earlier.

**What is left.** Nothing. A restart of the controller used to [end the wait](restart-called-a-result-saved.md).
