# Serving results with no leader

A node with no leader can read whose a result is from the [transcript](transcripts.md). But the controllers may have removed that result,
revoked its owner or turned out a guest since. Such a change is a *withdrawal*. A node used to serve users after five minutes regardless.

## The limit

Let a node, or any group of nodes, hear nothing from most of the controllers. In one case those are switched off. In the other they are cut
off, and go on. They are a majority, so they must take a withdrawal and call it done, however many other nodes they have lost. The group holds
and hears the same in both cases, so it must refuse in both. **Silence is never evidence, however many nodes share it and however long it lasts.**

| Option | Why not |
|---|---|
| Reading the transcript from all members but one | It is sound only if no withdrawal is done before two nodes have it. A lone controller whose members are off could then revoke nobody, and full disks would stop removals. It does nothing for three controllers, of which two are such a pair. |
| Needing most members for a withdrawal, and most for a read | A laboratory that has switched most of its machines off could neither revoke nor remove. The last of three nodes would still not serve. |
| Closed ports alone | A node was cut off for a moment, a result was removed, and then the others died. It served that result in 8 of 12 simulated runs. |

## What is evidence

**A lease.** An answered heartbeat gives a node 5 s from when it was sent. The leader calls a withdrawal done only once every node has
heard of it, or has been silent for 5 s in which the leader never lacked a majority for 2 s. A node renews its lease whenever it finds that most
controllers say that they have followed no leader for longer than that. A lease that has lapsed is not renewed. A heartbeat's answer
names the last withdrawal, and the node uses no transcript that lacks it. A change of the controllers waits for the nodes in the same
way, so that none watches the wrong ports. The code is in `controller/src/leases.rs` and `node/src/last_resort.rs`.

Before it calls a withdrawal done, the leader also calls each node that has not heard of it, which ends that node's lease.
All this rests on monotonic clocks that run at about the same rate.

**The operator's word.** `ebbtide salvage` tells every node that can be reached to serve from the newest transcript that it finds. It is refused
if any of them has a leader. It is kept in memory alone, since a flag on the disk would outlive the loss that it was given for.

The holder of the nodes' file needs no lease while most controllers answer.

Whatever its evidence, a node first asks all others, and serves nobody if one has a leader. Its answer says that it has none, and a client then
asks again at any node in its file that has one.

## What cannot be decided

**The operator on a node that is cut off.** In one story the controllers are lost for good, and the nodes' file must fetch a result from any node
that is left. In the other they are only cut off, from that node and from the client, and have removed the result. The node and the client
hear the same silence in both, and hold the same bytes. The first needs an answer and the second a refusal, so one promise is broken.
The removal comes first, so the operator needs `salvage` too. Up to 0.3.0 it was the other way round. The test is
`a_removal_holds_for_the_operator_on_a_node_that_is_cut_off`.

**Controllers that start again behind a firewall.** Most controllers' processes end, and a node sees each of them go. Three stories go on from there.

| Story | What is due |
|---|---|
| They stay dead. | The node serves owners, since a result outlives two of three nodes. |
| The node dies too, and they start again. | A removal returns, since they are a majority. |
| A firewall goes up between them, both ways, and refuses calls. They start again. | The node does not serve what they remove. |

The node cannot tell the third from the first: a refusal is not signed, and the firewall's is the same packet as a machine's. The controllers
cannot tell it from the second. So if the first two get their due, the third does not. Giving up the second would let one dead machine stop all removals
and revocations after a restart. So the first is given up, and closed ports prove nothing. The test is `a_removal_holds_after_a_restart_behind_a_firewall`.

## The cost

- Owners wait for the operator if most controllers are dead or silent, or if the nodes that are left have restarted since.
- A withdrawal takes one more round of heartbeats. It takes up to 5 s just after a node has gone silent, or after an election with a node down.
  From 251 nodes on, that time grows with the heartbeats' spacing.
- A withdrawal waits another 0.3 s while a member is silent.
