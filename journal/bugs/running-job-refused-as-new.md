# A job that met nearly full disks was refused as a new one

**Seen.** Before its first checkpoint, another program took most of each disk for 25 s. The job failed
within seconds for lack of room for its result, after a note that it was waiting for memory.

**Who found it.** An independent test of an operator's faults, before any release.

**Cause.** The check of room was final for any job whose only setbacks were full disks. Every refusal was
also tried again as if it were for memory.

**Fix.** A detached job is refused only if the disks are too small, and waits if they are only too full.
Only a refusal from ranks that have started is tried again with more memory.

**Test.** `test_a_job_waits_for_room_for_its_result`.

**Cost.** A detached job whose result has no room beside lasting data now fails after 30 minutes, and not
at once.
