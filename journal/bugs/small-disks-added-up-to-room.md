# Disks with no room for snapshots added up to some

**Seen.** On three disks of under 230 MiB, a refusal named a budget that needs snapshots on disk. A
job with that budget was accepted, found each disk too full in turn, and was still starting again
every 3 s when the test gave up after four minutes.

**Who found it.** The seeded storm on small disks, in 4 of the first 10 seeds that ended.

**Cause.** Snapshots leave 256 MiB of a disk free. The plan multiplied one disk's free space by the
number of machines, and took that much off only once.

**Fix.** It is taken off each, in one function for the screening, the lead and its worker.

**Test.** `test_disks_that_each_have_no_room_for_snapshots_have_none_together`.

**Cost.** A plan counts on up to 256 MiB less of each further machine's disk.

**What is left.** The screening still takes every disk to be like the roomiest. With one large disk
beside two small ones, both of the test's jobs were saved in one try.
