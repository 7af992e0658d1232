# When a result's files may be deleted

## The problem

Two scripts on real nodes deleted every copy of a result that nobody had removed. In
[one](bugs/late-witness-lost-a-result.md), a time limit ended the wait for a machine that knew of a
lifted retention. In [the other](bugs/crossed-mergers-deleted-both-copies.md), two mergers each
deleted the copy that the other kept. A third bug was the opposite: a node that was
[away for days](bugs/removed-results-stayed-on-a-returning-node.md) never heard of removals.

## Where files go

Ten commands can make the ledger *bury* a result's group. A node deletes a group only in
`Shelf::remove`, for the fate `Dead`, and only `Controller::fates` in `deletions.rs` gives that to a
result. So the rule lives there, and covers every cause of a burial. The only other deletion is of a
surplus copy, after the usual holders have read theirs.

## The rule

A burial is carried out unless the group is older than the ledger's last *doubt* and some machine is
*unheard*. A leader logs a doubt, and the silent machines' addresses, when it has been unsure for 5 s.
A merger is a doubt too. An address leaves the list when its heartbeat has come and its transcripts
are merged, when it is drained, or when it answers as one of another life.

A node's 5 minutes make it sure only once the leader has said that the doubt is logged. Otherwise
controllers that lost their leader within those 5 s would become sure with nothing in the log.

Results from after the doubt go as usual when their owners remove them, since an absent machine cannot know
their groups. The first version took that to hold for retentions too, which was
[wrong](bugs/late-witness-lost-a-later-result.md): what lapses meanwhile is now withheld.

The pages of the archive from before the doubt stay too. The first version of the fix missed that: a filed
result that had lapsed was then on no page which a merger read, and went once its witness was heard.

| Option | Why not |
|---|---|
| A longer time limit | It had already grown from 3 s to 5 minutes. |
| Go by the members that were down at the last doubt | A member is forgotten after a day, which is a time limit again. A cluster in the middle of an upgrade has only this. |
| Stop all retentions while a machine is unheard | One dead machine would keep every quota full. |
| Keep unsureness in the nodes' memory, with no limit | It is lost at each restart, and no operator can see or end it. |

## Two results of one job

A merger lists one, and notes the other as its *twin*. The leader then reads the listed one. If that
has the copies that a save needs, the twin is buried. If it is missing and the twin is whole, they
change places. Looking during the merger was rejected, since a result whose holders come back a minute
later would then have both copies for good.

## Machines that return late

Burials used to be forgotten after two days. The last 65,536 now stay, which is about 1.5 MB at most.

The alternative with no bound is to delete whatever no receipt names. It was rejected, because such a
group may be of a lost page or a given-up life, and no logged decision would stand behind the deletion.
Keeping burials only while some machine is absent saves nothing on spot machines, of which one always is,
and misses a node that returns with an old copy of its disk.

## Tests

The scene `long absence` draws an absence of between a second and an hour, with restarts in it, and
checks that no file goes. `forgotten witness` does so for over a day, and is run by hand.
