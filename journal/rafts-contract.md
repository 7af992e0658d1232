# Keeping Raft's contract

The log passed openraft's own suite, which has no failing disk and no old one. A reading against the documents of openraft 0.10.2 found four places where we
did other than it asks. None had been seen to lose anything. Three are mended, and one is needed.

| What we did | What could follow | Now |
|---|---|---|
| A leader's snapshot became the ledger, and the log's snapshot, before it was written. | After a failed write, the node showed a state that its next start would lack. | It is decoded, saved, and only then shown. |
| A snapshot that found no room was reported as built. The purge that followed was skipped, and reported as done. | Raft and the log disagreed on the first entry. A slow snapshot that failed after a leader's was installed would have skipped that one's purge too, and left a gap. | The snapshot is saved before Raft gets its builder. With no room there is no builder, which is openraft's way to put one off for 200 entries. Every purge is real. |
| A folder that joined another life emptied its log, and kept its id but not its vote. | A log with no vote passes for one that has promised nothing. So it took no unused term, and could have led again in a term that it had forgotten. | It keeps its vote, and starts exactly as an old disk does. |
| `allow_log_reversion` is on. | See below. | It stays on. |

Snapshots were at first saved by the task that applies entries, on the ground that appends share the file and wait anyway. That was wrong: a leader commits through its followers
while its own disk hangs. It then stopped at its next snapshot, and no job was saved for 76 to 80 s in three runs of three, where 0.4.0 paused for 1 and 2 s. So a task of its own saves
the snapshot, and applying waits for it for half a second at most. A later one is put off, and handed to Raft at its next asking. Only one is on its way at a time, so none overtakes another.

A review found two narrow risks by reading.

- Stopping Raft does not wait for a snapshot that is being saved, as in 0.4.0. So the save could [land on a log that had been replaced](bugs/snapshot-landed-on-the-next-log.md). That is mended.
- A purge of the log's own entries [no longer waits for the disk](bugs/purge-waited-for-a-hung-disk.md). One that follows a leader's snapshot still does.

## Why a log may go back

An old disk looks like a plain restart, and so keeps its id. The option only lets the leader send such a node the entries again. Without it the leader goes on counting
entries that the node lacks, and never mends it. The library's warnings are about the node's vote, which the option does not touch:

| The warning | What guards against it | Test |
|---|---|---|
| A node that has forgotten an entry helps to elect a leader that lacks it. | Each start surveys the others, and gives no vote to a log that ends before theirs. | `an_old_disk_helps_to_elect_no_log_that_is_shorter_than_another_controllers`, `a_log_that_was_emptied_under_its_id_votes_as_warily_as_an_old_disk` |
| An empty log under an old id passes through a list of voters in which it is alone, and leads. | It holds no election until it has reached the end of the logs that it surveyed. | `nor_does_it_lead_by_a_list_of_voters_that_it_passes_on_its_way` |
| All who have the entry are silent. | Nothing can. That is [the limit of old disks](../docs/promises.md#old-disks), and the entry comes back from the transcript. | The scenes `late witness` and `parted logs` |

The scene `reverted log` shows the mending, under a leader that stays.

| Option | Why not |
|---|---|
| A new id at every start | No majority would be left after a power cut. |
| A new id on joining a life | The folder could not help to make a majority, which the scene `named for a majority` needs. |
| `allow_next_revert` for each node that has restarted | The leader hears of a restart after Raft has met the shorter log, and every restart would be allowed anyway. |
