# A job's size was judged by what else was on the disks

**Seen.** Another program filled a disk of 1.2 GiB for 3 s, and a job of 30 MiB failed as too large for
it. A job that really was too large, and had a checkpoint, waited for ever beside other data.

**Who found it.** An independent test of an operator's faults found the first, before any release. The
second was left open by [the fix](job-too-large-for-every-disk.md) that caused the first.

**Cause.** The lead looked at the disks 5 s after the failure, and took all that had been freed for the
job's own.

**Fix.** Workers report what their ranks have written. The lead adds the job's inputs, checkpoint and
result, and compares that with the largest disk.

| The job's part of that disk | What happens |
|---|---|
| All but a sixteenth, and the reserve | It fails at once, unless it may get more or larger machines. |
| Over a sixteenth | It fails after 30 minutes with no new checkpoint. Disks that are full without it stop that clock. |
| Less | It has found the disks full, and waits. |

A job that fails keeps its checkpoint. The middle row is a choice, since nobody can tell how much more
such a job would write. Waiting would save some jobs, and leave others with no end.

**Test.** The scenes `too large` and `full for long`.

**Cost.** A job with a checkpoint can now fail where other data would have gone after 30 minutes. It
resumes if it is submitted again. Each full disk costs a call to every node, and no longer a pause of 5 s.
