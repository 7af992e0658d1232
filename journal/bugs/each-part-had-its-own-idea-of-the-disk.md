# Each part had its own idea of the disk

**Found by** independent tests of the engine's limits.

| How it showed | Cause | Fix |
|---|---|---|
| One killed worker took the repeats from 1.8 to 9 a step. | A resumed job was planned for an endless disk. | It is planned for the real room, with its own earlier files counted as free, and repeats more only if it must. |
| One block repeated 3 to 5 times a step when it was given two machines. | The disks were added up. | Each machine's part of the snapshots is held against its own disk. |
| A job took two thirds of a disk, where half is promised. | The log and the snapshots each had half by default. | The log gets what the snapshots leave. |
| `plan` refused a job that the cluster ran. | It went by the client's temporary folder. | Nodes report their disks, and it goes by the roomiest, as a submission does. |
| A node of 128 MiB put several times that into a tmpfs. | Any folder was taken for a disk. | Such a folder gets only the memory that the job's ranks leave. |

**A wrong guess.** A job with too little room was first planned with no limit on repeats. An independent test of the fix showed that a job with no budget then takes one snapshot, and repeats each step 1,400 times. The limit now rises by degrees.

**Tests.** `crates/ebbtide/tests/disks.rs` and `tests/test_disk_room.py`. The log's share has no test of its own.

**Cost.** The cluster's format has a field for the disks. A job that was accepted for a roomier disk than it gets, or for a folder in memory, passes its limit on repeats, and its result warns of that.
