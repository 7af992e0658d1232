# An election among a thousand nodes

## The problem

With 400 waiting clients, 16 nodes could not replace their leader. With 600 idle nodes an election took 67 s, and sound nodes were then given up
930 times. Retries fed the overload that had caused them: each request searched for the leader by itself, and each call that timed out lost its
connection, so that the next began with a handshake.

All figures are from `bench/failover.py` on eight cores of a shared machine of 32, two of them for the controllers. Each is one run. The load
average is the whole machine's, and counts the run's own nodes.

## The largest cause was in nobody's list

A profile of 1,000 nodes that were forming had P-384 arithmetic at its top, with 18% of all samples. `rcgen` makes P-384 keys unless it is told
otherwise, and `rustls` with `ring` picks P-384 for the key exchange. New clusters now get a P-256 key, and nodes and clients offer X25519 alone.
Both have 128 bits of security, where P-384 has 192. A cluster keeps the key that it has, and a node still takes any group from other programs.

The first try only put X25519 first in the list. The server ranks the groups by itself, so it still chose P-384. A second profile showed that.

## What each change gains

One build had a switch for each change. The switch for the search brought back a search by every request, but kept the new pauses.

**By itself**, with 300 nodes that start together, and 400 clients. The patience was 25 s, and the load 200 to 380.

| The only change | Formed, and a job saved | Cores in calm: controllers, other nodes, clients | Leader paused, to a saved job |
|---|---|---|---|
| None | formed | | The cluster stopped answering once the clients came |
| One search for the leader in each node | formed | | The same |
| A client keeps its connection | not formed | | |
| Small calls share a connection | 7.6 s | 1.66, 2.35, 1.86 | 6.5 s |
| Cheaper curves | 4.0 s | 0.72, 1.70, 1.29 | 4.7 s |
| A thread for Raft | not formed | | |
| An append that returns at once | not formed | | |
| Only the leader wakes for the leader's chores | not formed | | |
| All | 4.3 s | 0.74, 1.04, 0.67 | 3.8 s |

Without one of the two changes to handshakes, whether the cluster forms at all is chance, so those six rows rank nothing.

**Left out of all the others**, with 1,000 nodes, at loads of 170 to 1,450:

| Left out | Formed | Leader paused, with 400 clients | Power cut |
|---|---|---|---|
| Nothing, three runs | 8.7, 6.9, 8.8 s | 3.9, 3.8, 4.3 s | 6.5, 9.7, 7.4 s |
| The shared search | 9.1 s | 3.8 s | |
| The shared connection | 7.8 s | 4.6 s | |
| Spares wait to join before they start Raft | 8.2 s | | 29.6 s, and 9 given up |

So with cheap handshakes, neither the search nor the shared connection shows in these times. In the simulation, the search takes the calls of
two nodes with 400 clients and no leader from 46,363 in 2 s to 177. They stay because they bound the work, where the curves
only divide it. A cluster with an older key still pays for P-384 signatures. A thread for Raft and the quick append have **no measured gain**. They
guard against a busy or slow controller, which these runs no longer have.

## The design

- **One search** (`node/src/leader.rs`). Requests wait for it, and the controllers hold its calls until one leads. Pauses grow with the time
  that the failures have lasted, and are jittered.
- **Three lanes** (`cluster/src/multiplex.rs`). Raft and the small calls each share an HTTP/2 connection, whose handshake outlives its callers. It is replaced
  only when packets go unacknowledged for 2 s, which a busy node cannot cause. Bulk data keeps a connection for each request, since one TCP stream
  would put a report behind chunks.
- **The log** writes what has queued up in one transaction, and tells Raft only then. Every other write flushes first, so the disk keeps Raft's order.
- **A new leader** calls a node that its neighbours miss, if it has yet to hear it. An answer clears the node.
- **Only machines that are up stretch time-outs.** But a node that is cut off keeps the longer lease of the larger cluster, so the leader allows for that
  for two minutes. A removal or a revocation may take 20 s in that time.
- **A client** that has had no answer for 1 s shakes hands with its node again, and leaves it if another answers first after 1.5 s. Sending the request to a second
  node as well was rejected, since a submission would be planned twice, and an upload sent twice.

## What failed, and wrong guesses

- **Neighbours' calls over HTTP/2** (from a34953fc to a533b8c4). An idle node took 6.3 ms of a core each second, and 1,000 filled their six cores. The leader was replaced in 3.2 s,
  but the job took 30 s, and a sound node was given up. Those calls are never given up, so they went back to the plain protocol. With the second try at the curves,
  and the folders in memory, that made it 2.8 to 3.5 ms. The three were not measured apart.
- **Greetings** were thought to carry every member. They carry 19, and were left so. But the new timing made a seed of the simulation show an old race: a node
  greeted only once its heartbeat had failed, after up to 2.5 s, and a wiped controller listens for 2. It now greets after 1.3 s.
- **Shedding load** was built only [later](overload.md). A request that waits now costs nothing, and clients send one at a time. 400 of them and 1,000 nodes take 1.5 of the controllers' two cores,
  so about 600 would fill them, and then answers slow down. That was not tried.
- **The first measuring script starved the controllers.** Linux shares a core by session, and with all nodes in one, a controller's threads waited 250 ms for each turn.
  That passed for a slow disk. Later the one disk did matter: the leader's writes took 1.7 s while 1,000 nodes made their folders. So the others' folders are in memory.
- One election among 16 nodes took 9.9 s, in a build with only the search and the two kinds of kept connection, at a load of 200. Three repeats took 3.3 to 3.4 s. The cause was not found.

## Open

Nodes with a core and a link each can retry faster than these. None of this has run on real machines.
