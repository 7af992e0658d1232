# A refused job's uploads filled the quota

**Seen.** After one refusal, a user with nothing stored was refused a job of 2 MB under a quota of
10, for an hour.

**Found by.** A tester of the operator's tools.

**Cause.** Uploads that no job has used are charged until they expire, and the advice to `remove`
did not touch them.

**Fix.** A node tells the ledger of a refusal. Those uploads stay, so that the job can be sent again
with another budget, but go as soon as the user needs their room.

**Test.** `test_a_refused_jobs_uploads_make_way`.

**Cost.** One more entry in the log for each refusal.

A second tester met the same after Ctrl-C during an upload. Nobody can report that, so uploads whose job
has not come within 30 s make way too (the scene `stranded`). Of two submissions that do not fit a quota
together, a slow one can thus be refused in place of the later one.
