# A drain and a job waited for each other

**Seen.** Both workers of three nodes were drained as their job was about to be saved. Neither the
job nor the drains ended.

**Who found it.** An independent review of the fix that makes a result wait for its second copy. No
release had it.

**Cause.** The result waited for a drained machine to be switched off, and the drain for the job to
leave.

**Fix.** Such a job gives up its machines, and resumes on the one that stays.

**Test.** The scene `drained while saving`.

**Cost.** It repeats the steps since its last checkpoint.
