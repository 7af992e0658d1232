# A half-saved result blocked or failed its own job

**Seen.** After a power cut while a result was being stored, the job waited for room for good, or
was refused for a week. Nothing listed the chunks that took the room.

**Who found it.** An independent test of jobs on small disks.

**Cause.** The result of an epoch that had ended was kept until its job was saved or forgotten. And
a job with no checkpoint counted as new, and so could be refused.

**Fix.** A result gets its label only once it is safe, and is reported after that. The leader frees
the result of an ended epoch if the shelves say that it has no label. At most one of three or more
machines may be away for that. A job that has been interrupted waits for room.

**What went wrong.** Freeing it whenever an epoch ends was rejected. A ledger on an old disk also
ends epochs whose results were saved.

**Test.** The scene `half saved`. The scene `forgotten receipt` holds the other side.

**Cost.** Each ended epoch costs one question to every node. A whole result that was never reported
still stays until its job is saved or forgotten.
