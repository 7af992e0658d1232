# A job on a thousand machines

## The problem

A one-core machine has 4 GiB and sends under 190 MB/s, and its first packet to a quiet peer can take
seconds. A thousand of them cost too much to debug on, so the code was read first for whatever grows
with the square of their number, or passes through one of them. The sizes below are worked out for
4,096 ranks on 4096 x 2048 x 16 cells. Except where a run is named, the old ways were not timed.

| What | Before, at 1,000 machines | Now |
|---|---|---|
| Inputs | Each machine read all 470 MB, in the same order and from the same holders | The chunks that its ranks read, some 35 MB, from any of three holders. The lead encloses small inputs. |
| The roster | 50 kB to every node at every join or loss | What has changed, and at most about once a second |
| A manifest | 800 kB to every machine from one holder | Read once by the lead, which sends each its own lines |
| Kernels | 855 kB to each, all at once | Deflated to about a quarter, 32 machines at a time |
| Reports to the lead | 5,000 a second | 1,250 |
| Looking for a prepared job | Every machine, one after another | The first 16 |
| Looking for a chunk | One more node for each that lacked it | Two more |
| Late nodes | The leader called them all, every tick | The 16 latest |

## A tree, or patience

Heartbeats, reports and kernels could go over a tree of nodes. But then a one-core machine that is
busy with ranks would speak for thirty others, and its loss would look like theirs. Each star instead
slows down with the cluster's size, by one number, which holds the leader to about 250 heartbeats a
second. The price is 16 s to notice a silent machine among 1,000, where a small cluster takes 4. It is
also the protection, since one false alarm stops a job on all the machines. The tree was not built then; [it has been since](large-clusters.md).

## Checkpoints

With every piece drawn to a node of its own, each checkpoint made thousands of first contacts. A piece
now carries its writer's place on the ring. One copy needs no network, and the others go over two fixed links.

Ten losses among 100 machines take two neighbours about 63% of the time, and among 1,000, 9%. With a third
copy that is about 7% and 0.07%. It costs the network what two drawn copies did.

## What reading missed

Three hundred nodes on one machine passed at once, with ten losses. A thousand did not start.

- **A node that has yet to join cannot know that the cluster is large.** All called five controllers
  five times a second, and dropped each connection after 750 ms. In a minute, on ten busy cores, 8 had
  joined. Newcomers now grow more patient as they wait, and pause at random. On the same cores 200 then
  joined in a minute. With the controllers at a higher priority, on all the cores, 1,000 joined in 16 s.
- **A starved lead missed the 10 s for a handshake** with one of its thousand peers, and blamed that
  peer, in nine epochs running. A slow dial is now repeated. The job then ran with no recovery, though its
  nodes also had a higher priority than before, so the cure is not proved. One node was wrongly declared down while they joined.
- **Unequal machines.** At 100 real machines, a budget of 128 MiB was more than the small ones had for
  their share of the ranks. The rest went where there was memory, to four machines with five threads, and a
  step took 40 ms instead of 27. This stands: planning for the machine with the least memory a core would mend it.

## Left as it is

Requests for 1,000 real machines, and then for 500, found none free. So nothing that begins past 250 nodes has met a real network.

Every recovery onto fewer machines plans again, which takes 35 s of processor time for 4,096 ranks. Dealing
the ranks anew under the old plan would spare that. Each worker also looks up every peer's name.

## A calibration's old inputs

Over 200 gradients the store grew by 2.4 MiB with each: half results, and half parameter values, which had an hour
to live. Dropping what any user's next job of the same program replaces was tried first. It made a user
upload again, and be refused by a quota, only to be given a saved result. So only a named series does it.
