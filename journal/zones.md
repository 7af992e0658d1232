# Machines that fail together

## The problem

Losing 10 of 30 nodes made 13 of 20 saved gradients unreadable. A chunk's copies were on three neighbours of a ring, which knew nothing of racks.
And surplus copies were never removed, so no change of the placement could have been afforded.

## Placement

| Option | Verdict |
|---|---|
| Draw one node in each zone for each chunk | The load is even, but every triple across the zones holds something. With 30 nodes in 3 zones, 1,000 of the 4,060 triples would be fatal, against at most 30. |
| Interleave the zones on the ring, by each node's rank in its zone | Even, with few triples, but one new machine shifts every pairing, and moves much of the store. |
| **Chosen:** walk the ring, and pull the next node of another zone to the front | Few triples, a new machine moves only its neighbours' chunks, and with no zones nothing moves. The load is uneven. |

Only the last was built, and it was [evened out later](#an-even-load). Its cost was that a node which follows a run of another zone's nodes serves them all. The busiest node holds this many times its share,
as the median of 40 drawn rings. A disk that fills passes its share on, so this costs room and loses nothing.

| Nodes | 2 zones | 3 zones | 10 zones |
|---|---|---|---|
| 12 | 1.3 | 2.2 | 1.3 |
| 30 | 2.0 | 2.8 | 1.7 |
| 60 | 2.3 | 3.3 | 1.7 |

The third zone is sought only among the next 16 nodes. Otherwise one machine that was started with no `--zone` beside two zones would get the whole store.

A write needs two zones unless the others count as down. Zones whose nodes answer, but take nothing, count as down too: a lone node with a full or broken disk
would otherwise stop every job. Repair had to learn that a stand-in in the same zone is not enough, or such a chunk would have waited for the hourly scrub.

Voters are chosen one at a time, from the zone that has the fewest so far. Sitting voters win ties, and the leader first, so nothing changes without a gain.

## An even load

With three zones the fullest node held 3.3 times its share among 60, and 5 times among 300. So each node's *partners*, which hold the other copies of what it does,
are now dealt out together. These figures are computed, from 40 drawn rings with three equal zones. Each cell has the fullest node's median load, and the
mean number of nodes' shares that move when one node joins, of which 1 is the least possible.

| Option | 30 nodes | 60 | 300 |
|---|---|---|---|
| The next node of another zone, as before | 3.0, 1.4 | 3.3, 1.6 | 5.0, 1.7 |
| Interleave the zones by rank | 1.0, 7.8 | 1.0, 15 | 1.0, 59 |
| Round the ring, each node takes on the one that has waited longest | 1.0, 6.8 | 1.0, 11 | 1.0, 33 |
| **Chosen:** the same, but the one that came last, as brackets are matched | 1.0, 4.9 | 1.0, 6.8 | 1.0, 16 |

Only the first and the last were built. With 2 or 10 zones the chosen one's fullest node has at most 1.33. There is still one set of holders for each node, so the risk of a random tenth
is about the same: 3.0% before and 3.8% after, in 4,000 draws on 60 nodes. The price is that a join, or a machine that is forgotten, moves about the root of N shares in the background. One that is only down moves none but its own.

## Trimming

The danger is two nodes, with different rosters, that each count on the other. The leader's verdict that a roster is current does not end it, since a node can
be paused after the verdict. So a node first *disowns* its copy, and only then has each usual holder read its own. A disowned copy is neither confirmed nor counted. The last of any
group of nodes to disown a chunk thus finds none of the others, and the full number of copies remains.

The verdict is still needed for what only the ledger knows: that the group is kept, and is no page of the archive, of which the controllers have copies on purpose.
A copy must also have been out of place for 5 minutes, so that a round of reboots does not copy the same chunks again and again.

## A random tenth

The chance, in percent, that losing a random tenth of the nodes at once takes some chunk of a well-filled store. Each figure is from 20,000 drawn losses.

| Nodes | Ring, 3 copies | 4 copies | 5 copies | Disjoint sets of 3 | of 4 | Erasure code, 2 of 6 | 4 of 9 |
|---|---|---|---|---|---|---|---|
| 30 | **0.9** | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 |
| 60 | **3.4** | 0.2 | 0.0 | 1.2 | 0.0 | 0.0 | 0.0 |
| 100 | 6.7 | **0.5** | 0.0 | 2.4 | 0.1 | 0.2 | 0.1 |
| 490 | 35.0 | **3.9** | 0.3 | 14.9 | 1.1 | 1.5 | 1.3 |
| 1,000 | 60.1 | 8.5 | **0.7** | 27.4 | 2.3 | 3.8 | 3.3 |
| 2,000 | 84.4 | 16.0 | **1.6** | 48.1 | 4.6 | 7.1 | 6.6 |
| Room, times the data | 3 | 4 | 5 | 3 | 4 | 3 | 2.25 |
| Bytes read to mend one | 1 | 1 | 1 | 1 | 1 | 2 | 4 |

Chosen, in bold: a fourth copy from 64 nodes on, and a fifth from 500. It is a few lines, and keeps the format. At 1,000 nodes it costs two thirds more room and repair
traffic than three copies, and a checkpoint sends four copies over the network where it sent two. Two are still all that a write waits for. What that does to a wide job's speed was not measured.

An erasure code would need less than half of that room. But it is a new format, a read needs four nodes, and a write would wait for five, or count as saved with less safety than it has today.
Disjoint sets need a table that changes with the members. Zones do not help against a random loss, so clusters with zones get the same copies.

Below 64 nodes a checkpoint at first kept its two copies, and a random tenth took it 20% of the time on 30 nodes and 43% on 60. It now has three from 20 nodes on, where a tenth
is first two nodes, which gives the table's 0.9% and 3.4%. Disjoint pairs would only have halved the risk. A checkpoint of such a cluster then sends twice the bytes over the network,
the second half in the background. What that does to a job's speed was not measured.
