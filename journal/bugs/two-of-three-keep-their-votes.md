# Stopping two of three nodes left no leader for good

**Seen.** Both ended with status 0 and no warning. Empty machines came in their place, and the
cluster never had a leader again.

**Who found it.** An independent test of operators' tools.

**Cause.** Votes moved only if those that stayed could be a majority of the full number. Otherwise a
vote was taken for not needed.

**Fix.** A voter goes only once a majority of the group has told it that they stay. If too few do,
the leader waits 3 s, and then shrinks the group to the largest odd size of which they are a
majority. It grows back as machines join. A node now remembers how many seats there are, so that a
group of one is not taken for a lone controller, and is told of a smaller group before it is made,
so that it does not take that one for a minority and renew its lease.

**What went wrong.** In 1 of 8 seeds the survivors lost power before they had noted the smaller
group, and then waited for most of the old one for ever. A node now takes a smaller group from its
own log, and the leavers stay until it has been told.

Stopping a cluster node by node also leaves all to one voter, so that one lost disk would have ended
it. If an empty node answers at that address, the former voters therefore cut their logs back to
before the change, and went on as old disks do. That [now needs
`salvage --for-good`](an-empty-node-proved-too-much.md).

**Test.** The scenes `few voters`, `node by node` and `shrunk and cut`.

**Cost.** Such a stop takes about 6 s. A cluster that was stopped node by node had a leader again
only once a node was back at the last one's address, until [such a stop kept its
votes](last-node-held-the-only-vote.md). The cluster's format changed.
