# Retentions, through restores and mergers

## The problem

Up to 0.4.0 a retention was [ordered like any other limit](order-of-decisions.md), and results followed the one that
won. But backups cannot always be ordered, and a wrong order deletes results. After three fixes, 243 of 31,104 stories
with three backups [still ended too short](bugs/reset-retention-came-back.md). A job that two backups had
[kept the first one's retention](bugs/second-backup-got-the-firsts-retention.md). In a merger, one ledger's retention took
the other's results, of which it had never known, and an old disk brought back reprieves that a limit had ended.

## The rule

Only a later `limit` shortens the life of a result. *Later* means that its ledger knew the claim.

- **A restore** gives each claim its backup's retention as its own, unless it has a longer one. A claim that gains
  gets a new moment, so that no earlier limit knows it.
- **A merger** reads every claim anyway. It works out how long each ledger would have kept it, takes the shorter only
  where a limit is the later, and writes that into the claim if the merged rules would say otherwise. For that an
  account notes the moments of its last limits. If a page is lost during the merger, all claims keep the longer life.
- **New results** get the longest retention that any restored backup has set or reset, unless the operator has set one.
  A maximum needs no order.

| Option | Why not |
|---|---|
| A restore brings no retention, and prints the backup's | A cluster that is replaced from its one backup would keep all new results until its disks are full. |
| A backup with no retention always counts as `none` | Last month's backup would lift a retention that was first set last week. Since 0.4.0 a backup tells that from a reset. |
| A backup with no retention never counts | A retention that was reset would come back, and delete new results. |
| A limit notes how far it knew each era, and mergers rewrite no claim | That is exact for lost pages too, but takes an entry for each leader there has been, in each account. |
| Old logs are applied under the new rule too | Controllers have snapshots of different ages, so they would come to different ledgers. |

None of these was built. What old logs need of the earlier rules is in `ledger/released.rs`.

## The test

A seeded test runs 48 turns of saves, limits, backups, restores, copies and mergers on up to five ledgers. Beside each it
keeps the set of promises that its results have been made, and the set of those that a limit has ended. A merger is the
union of both. After each turn, every result must live as long as its longest open promise, and no longer than
something that no limit has ended allows.

It found three faults in the first version, at seeds 187, 244 and 1,308:

- A restore had given a claim a new moment, so the merger dropped the other ledger's copy, and with it the longer life
  that a limit there had promised. Both copies now count.
- What a limit had promised was read from its ledger's present retention, which a restore had since shortened. An account
  now notes each limit's length with its moment.
- Two claims on one job became one, with the longer life and the other's moment. A limit that knew only that moment then
  shortened it. A claim now notes the moments that it has absorbed, and a limit must know them all.

The first version also spent two more bytes on every claim, which took the ledger past the 3 MB that a test allows. The
new fields are now among those that only some claims have.

The test allows one thing that is not owed. If two ledgers have each saved or restored one job, their merger makes one
claim with the longer life. A limit from a third ledger, which knew only one of the two, may then leave that life as it is.

## What is left

Seeds 0 to 4,399 pass, and the test runs the first 300. At seed 4,400, which it runs as an expected failure, a result lives too long. A reprieve that a restore
gives to a whole account goes by stamps, so after a merger it also covers the other ledger's results of that age. Dropping
such reprieves in a merger would end that, but would write every old result's receipt into one entry of the log.

That is the product's fault, and `a_merger_gives_no_result_the_life_of_the_other_ledgers` shows it in five steps. With that bound
only counted, seeds 4,400 to 24,399 had no life that was too short, and six that were too long. The other five were not looked into.
