# A cluster's lives are named, and never merged

A controller on an old disk and a cluster that has returned to a backup look alike, and need opposite things. The first must take back all that
it has missed, and the second must not. The ledger used to merge in whatever it met, and guessed from calendars, request numbers and the lengths
of the two lives whose rules should hold. [Each guess](bugs/second-upgrade-forgets-results.md) was wrong in some story, and a removed result or an old
retention came back. Controllers of two lives also [mixed their logs](bugs/controllers-from-two-lives.md).

## The rule

Every folder is of one *life*, which travels with each request beside the ledger's id. Folders of two lives have no dealings (`node/src/life.rs`).

1. An upgrade, or `--restored`, makes a folder's life *pending*. It then names only its parent, and which of the two it was.
2. Pending controllers elect a leader among themselves. That logs a random life before it answers anyone.
3. Other pending folders with the same parent follow. A log that lacks that entry is copied aside and emptied, and keeps its id.
4. Any other folder is refused, until it is started with `--life ID`. It then sets its log and transcripts aside, and keeps its results' chunks.

There is one proof. If a node's transcript has the last change of a pending ledger, that ledger is an old disk's, and takes that node's life. So a lone controller
that is restored from before an upgrade is still mended with no operator. A declared return never asks for the proof.

| Option | Why not |
|---|---|
| A new ledger id for each life | The id is made outside Raft, as after a move, so all controllers must answer. An upgrade with one of three off would not start. Nodes also follow a lone controller to any id. |
| A life that is a hash of the backup's | A second return to one backup gets the same life, and takes in the first. |
| `--restored NAME` | It needs no pending state, but an upgrade does anyway, and a name that is used twice is an undeclared return. |
| A leader that draws the life without logging it | If it dies at once, the next draws another, and its folder is refused after an ordinary crash. |
| Drawing a life at the founding too | A wiped lone controller that starts while the others are off would shut them all out. It takes the life of the first that comes. |
| Letting a pending log follow as it is | A release that went on from a copy has used the same terms and indices, so Raft would take it to match. |
| Moving the whole folder away in place of `--life` | The node gets a new id, and cannot help to make a majority. Its store may have a result's last copy. |

**What failed.** A pending folder with an empty log at first followed any node whose life it preceded. Seed 7 of `declared return` returned twice to one backup, and a restored
worker followed the folder that was left from the first return. It now follows only a life that has a leader.

## A cluster that is replaced

A cluster that was made anew from a backup had the first life, as the lost one did. Nodes follow a lone controller to any ledger, so an old machine
[was merged in](bugs/lost-clusters-machine-undid-removals.md), and undid removals.

`restore` is a declaration already. If the backup has the cluster's keys, is of another ledger, and has changes that this ledger lacks, the leader takes a new life
before anything is restored. That life is worked out from the last one and the ledger's id (`Life::replaced`). So a node of the same ledger knows it on sight, and takes
it with no restart, however late it comes. A machine of the lost cluster has another ledger's id, and is refused. A second restore comes to the same life.

| Option | Why not |
|---|---|
| `--restored` on the empty folders, which `restore` would demand | Every written procedure for a disaster would stop at its last step, for a word that says nothing new. |
| The bit of a return, in place of one of its own | An old folder that is started with `--restored` would precede that life, follow it, and be merged in. |
| A drawn life, in the log | Lives that differ have no dealings, so the running nodes could not ask whether to follow. |
| A new life for a backup of the same ledger too | Its other machines have the same id, and would follow. Users' files are spared by their life, and would be voided. |

Three doors had to be shut besides. A restore waits, for up to 5 minutes, for a silent member that may still bring the lost ledger. A cluster that has been replaced does not
yield to the old leader's greeting, as a second founding does. And a wiped lone controller asks its former members for their lives, since the refused machine may call first.

**What is left.** An old machine that reaches the new lone controller before the restore has followed its ledger. It is merged in at its first heartbeat, which is right. If it dies
between the two, it is merged in when it returns. A member that was off during both the restore and an upgrade needs `--life`.

## What went

`descent.rs`, the survey of descents before Raft starts, and the merger's forks: `fork`, `fork_of_jobs`, `has_own_life` and `knows_despite`. The calendar is now
used only to prove that one ledger has gone on from another. A transcript whose released stamps fail that proof is left alone.

## What it costs

- The first leader after an upgrade waits up to 3 s for nodes that are off. A controller that comes after that restarts once within its process, which takes 2 s.
- A controller that has missed an upgrade gives no vote until it has met a leader. If that leaves no majority, it needs `--life`.
- A folder that has missed two upgrades needs `--life`. So does a lone controller from before an upgrade that starts while all others are off.
- Results that only the life that was given up has are no longer listed again. Their chunks stay on the disks.

## What cannot be decided

**A return that is not declared, with no upgrade since.** The folders are those of old disks, which must be mended. So a leftover folder is merged in, or can win
an election. Version 0.2.0 told two lives of the version before it apart by their calendars, when both were upgraded at once. That now needs `--restored` at the upgrade.
Noticing that a folder is a copy, by its inode, would not help: an old disk that must be mended is a copy too. Nor would refusing the merger when most controllers have gone back, since
that forgets results which were called saved. [`ebbtide restore`](backups.md) needs no declaration, and what it brings back is news to any leftover folder, so no merger takes it away.

**A copy that the old command has run, but not changed.** Under 0.2.0 it has the ledger of an old disk, and is mended unless it is declared.

**A wiped lone controller among nodes of two lives** takes the one that a return or a restore began, if it hears of just one such. Otherwise it takes that of the first that calls. The other's are refused, and nothing is merged.

The tests are the scenes of `simulation/upgrade`, and `tests/test_returns.py`.
