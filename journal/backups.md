# Backing up a cluster that runs

## The problem

The only backup was a copy of every node's folder. Made while the nodes ran, it gave results that came back as lost, since a ledger could be copied after the disks that
its newest results went to. So it needed a stop of the whole cluster, took three to five times the data, and came back only at the same addresses, with `--restored` on every node.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Each node copies its folder, after the ledger's snapshot and with deletions held | Repair and trimming move chunks from disks that are yet to be copied to those that have been. Holding those too leaves a cluster unrepaired for hours. |
| Restore the old ledger itself, by the merger that mends old disks | The merger keeps removals, so it could not undo one. Groups are named by stamps, which two ledgers may both have used. |
| A script over `status` and `result` | It misses filed results and rights, and nothing can put a result back. |
| **Chosen:** fetch the ledger once, then the blobs that it names. Restore each result into a new group. | One copy of the data, any cluster as the target, and no state in the cluster for a backup. |

## Decisions

- **A removal does not wait for a backup.** Holding deletions would put those results in the backup, but a command that died would keep removed data on the disks.
  The node tells a removal from a loss by asking the leader, and only a loss is a fault.
- **Results go in parts of 8 MiB.** No end holds one whole, and a node that is lost costs one part.
- **A second backup reads all the files that it has.** Trusting their names would be quicker, and would carry a damaged file along until the day that it was needed.
- **A result leaves the folder only if the ledger has gone on from the one that was backed up.** Otherwise the first nightly backup of a reinstalled, empty cluster would delete all that there was to restore.
- **A restored claim has a moment of its own.** With its old stamp, an earlier `remove --older-than` would take it again at once, and a merger would take it for one that had been dropped.
  So ages start again, which errs towards keeping.
- **The cluster's own decisions win over the backup's.** Otherwise bringing back one lost result would open a share that its owner had closed.
- **Revocations come back only with the keys.** Tokens are numbered by user, so under other keys they would void files that were never revoked.

## What it costs

`bench/backups.py`, once each, with three nodes on a busy machine:

| | First backup | Second, with nothing new | Restore |
|---|---|---|---|
| 2,000 tiny results, most of them filed, on disk | 1.4 s | 0.27 s | 11.4 s |
| 30 results of 25 MB, with all folders in memory | 0.84 s | 0.12 s | 0.79 s |

The catalogue is one file, written whole each time, and all pages of the archive are fetched for it. A restore takes two commits for each result.
Unfinished jobs are not kept, since their users have the inputs.
