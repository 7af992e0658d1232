# Another user undid a job's failure

**Seen.** One user's job failed. Another submitted the same and cancelled it, and it ran on in the
first one's name.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** A job that was submitted again came alive for all its owners.

**Fix.** The others' claims end first, with the error and the times. This is done only for commands
that bear a token, so an old log gives the ledger that it gave.

**Test.** `tests/test_ends.py`.

**Cost.** A claim keeps an error and one more stamp.
