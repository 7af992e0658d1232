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
controllers have closed ports, or have followed no leader for longer than that. A lease that has lapsed is not renewed. A heartbeat's answer
names the last withdrawal, and the node uses no transcript that lacks it. A change of the controllers waits for the nodes in the same
way, so that none watches the wrong ports. The code is in `controller/src/leases.rs` and `node/src/last_resort.rs`.

A firewall that resets connections makes ports look closed too, and the first form of this served a removed result behind one. So closed ports count
only if one of those controllers has just closed a connection in good order, which the end of a process does and a firewall does not.
All this rests on monotonic clocks that run at about the same rate.

**The operator's word.** `ebbtide salvage` tells every node that can be reached to serve from the newest transcript that it finds. It is refused
if any of them has a leader. It is kept in memory alone, since a flag on the disk would outlive the loss that it was given for.

The holder of the nodes' file is served after 6 s with neither, as has always been promised. That file holds the nodes' own key, so it can read
any shelf anyway. It can get a result that was removed while the node was cut off.

## The cost

- Owners wait for the operator if most controllers went silent, or if the nodes that are left have restarted since.
- A withdrawal takes one more round of heartbeats. It takes up to 5 s just after a node has gone silent, or after an election with a node down.
  From 251 nodes on, that time grows with the heartbeats' spacing.
