# Losses, the lead's tree and large results

## The problem

[The first design](scale.md#a-tree-or-patience) kept one leader and one lead in touch with everyone by stretching every
time-out with the cluster: 16 s to notice a silent machine among 1,000. At 500 real machines, three that were destroyed as a job
started cost three recoveries, and two of those blamed sound machines. A result had to pass whole through three frames, so it stopped at 2 GiB.

Unless they say otherwise, the figures here are from the simulation, in its own seconds. It has real nodes, controllers and ranks, but no TLS, no bandwidth and no
busy cores. **None of this has met a real network.**

## Noticing a loss

| Option | Outcome |
|---|---|
| A heartbeat a second from every node | The leader's work grows with the cluster. Not built. |
| Heartbeats over a tree | A lost relay looks like thirty losses, so the tree must be mended first. Not built. |
| Slow heartbeats, and each node calls three neighbours | Chosen. |

A neighbour's word is only a hint. The leader answers the suspect's held heartbeat at once, so a sound node is heard again in one round
trip, over a connection that is already open. A call from the leader would need a handshake, which on a busy machine has taken seconds. The hint
carries no age, since one that came late could then condemn a node before it had been asked.

Slow heartbeats also hid a dead leader for 10 s. The calls that kept links to the controllers open are now held until the controller leads.

A spare still does not shorten the wait in a large cluster. That would let a pause of 1.4 s on any of a thousand machines stop the job.

## Blame

A lost machine breaks its links long before the leader gives up on it, and each end of each broken link had a story. Now the lead asks every seat
before it blames a link, and the leader demands a heartbeat from the accused before it commits the blame. If the machine is lost, the epoch ends by that.

The first try had the lead wait 5 s before it blamed. That failed when the leader was among the lost: the election used up the 5 s.

## The tree

The lead calls 32 seats, and each of those as many. A relay that is lost ends the epoch, as any seat does, so nothing is mended. The lead's calls
no longer grow, but its bytes do: it still gets each seat's status, for stragglers and speeds, and each rank's line of a manifest. Workers are told to begin
only when all have been served. Without that, a link's 8 s would have had to grow with the time that it takes to serve them.

| `EBBTIDE_CROWD`, seed 0 | 260 nodes, 70 in the job | 1,000 nodes, 990 in the job |
|---|---|---|
| Calls a second by the lead | 137 | 176 |
| Calls a second to the leader | 189 | 391 |
| Ten lost: all down, and running again | 5.0 s, 5.5 s | 5.0 s, 6.0 s |
| The same with the leader among them | 8.0 s, 8.5 s | 8.5 s, 9.0 s |
| Three lost as the job starts | 2.5 s, 3.0 s | 2.5 s, 3.0 s |

Each had one recovery, blamed only the lost, and gave the bits of one process. The scene looks twice a second, so its times are up to a second late. Planning takes no
time in it. These runs came before the start and the result went over the tree. Afterwards, seeds 1 to 6 of all four scenes passed on 260 nodes. Their worst
times until the job ran again were 5.5 s, and 10.0 s with the leader lost. On 1,000 nodes, seed 1 of the three in the table ran again after 4.0, 9.0 and 3.5 s.

One run was made with 260 real processes on one machine, at a load average of 86 to 171. Ten of a job's 70 nodes were frozen together. The epoch ended after 3.9 s, and the
job ran again after 6.4 s, with one recovery. No other node was down at its end, and it had the checksum of one node.

## Merging

The adjoint of a read adds in rank order, and which ranks share a machine depends on the placement. So a relay cannot add its children's parts.

| Option | Outcome |
|---|---|
| Exact sums, which any tree may merge | They change every gradient's bits, and take many times the bytes. |
| Each machine merges a slab of the elements, and stores it as a blob of its own | It would spread the adding and the memory. But the ledger's receipts, the audit, quotas and every reader know a result as one blob. Not built. |
| Parts come up the tree in rank order, 32 MiB at a time, and one worker adds them | Chosen. |

So the lead still adds every part, which is work that grows with the job and not with its machines, and it still holds the whole result. The stored form did not
change: it was always chunks of 2 MiB, and only the frames on the way there were limited. One real node saved a result of 2.05 GiB, with every row right.
Its processes and the client together held 7.9 GiB at most, where the plan reserves 12.3.

## A bound on a step's messages

The bound belongs to a communicator, and not to the rank, so that a grid's halos and their grouping do not count against it. It is kept in the rank's tables
and is no instruction, so no pass has to know of it but bundling, which leaves such messages alone. Each rank counts what it sends and what it takes, not what has
arrived, so timing cannot change the verdict. Sends count because their cotangents come back.

The gain depends on what the model does with its messages. A ring that gets 20 a step, and keeps only their means, needs under a third of the least budget
(`runtime/tests/runtime/bounds.rs`). One that gets eight of 470 kB, and whose adjoint keeps each padded array, went only from 30.8 to 24.7 MiB. The particle
model that was refused at 128 MiB was not at hand to try.
