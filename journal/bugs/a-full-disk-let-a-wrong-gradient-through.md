# A nearly full disk let a wrong gradient through

**Found by** an independent test of full disks.

**How it showed.** With 200 MiB left on one disk of three, a job that should fail its comparison
saved a gradient that was 21% off.

**Cause.** The lack of disk was taken for a job too large for one rank, so it was compared with
another count.

**Fix.** The fallback is deleted, so the job moves to another machine or waits.

**Test.** `test_a_disk_with_no_room_weakens_no_comparison`.

**Cost.** Such a job may wait for a disk.
