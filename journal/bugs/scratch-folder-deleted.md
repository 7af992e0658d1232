# A node whose `scratch` folder was deleted took no more jobs

**How it showed.** Its trial writes failed until it was started again. The folder's files have no names, so it looks unused to whatever clears out empty folders.

**Found by** a reader of the fixes to jobs.

**Cause.** The folder was made only when the node started.

**Fix.** Each trial write makes it if it is missing. Its parent is never made, since that may be storage which is away.

**Test.** `test_a_scratch_folder_that_is_deleted_is_made_again`.

**Cost.** One more system call every 2 s.
