# No room was checked while any machine was off

**Seen.** An input that no disk could hold was sent until all were full, and another user's small
job was then refused.

**Who found it.** An independent test of jobs on small disks.

**Cause.** The room counted as unknown unless every member had answered, but only those that were up
were asked.

**Fix.** It is that of the machines that are up and not drained. If others may come back, a job that
has been accepted waits for them.

**Test.** `test_so_is_a_large_one_while_a_machine_is_off`.

**Cost.** None is known.
