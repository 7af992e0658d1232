# Lasting and passing machines

## Votes

The vote of a controller that was gone for 15 s went to any spare, and stayed. Three reboots put the majority on spot machines, and their end was the cluster's.

| Question | Answer | Why not otherwise |
|---|---|---|
| Who is named? | A node whose own file has its address. It says so in its heartbeat. | By the leader's file, two leaders whose files differ could pass the votes back and forth. |
| When does its vote return? | Once it has stored the leader's last entry, as a learner that nobody waits for | Waiting blocks the leader's other changes for 30 s, and a voter that is stopping has 25. |
| What of zones? | With three or more, no zone keeps a majority. With two, the named win. | Jobs are promised to outlive one of three zones, wherever the first controllers are. Two zones gain nothing by a spread. |

So named controllers in one zone, beside two zones of spot machines, still give two votes to those.

## Members

A machine that had left counted for a day. After 3,000 had gone, six nodes kept five copies, and after a restart `grant` waited for the departed.
What rests on a member's being listed gave the conditions for its lapse.

| What rests on it | Condition |
|---|---|
| Results and inputs wait 5 minutes for it, and its lease may last 5 s | It has been down for those 5 minutes, of time with a leader. |
| Its chunks' other copies | Every node that is up has seen all its chunks in place since. |
| Pages of the archive and searches' states wait for longer | The nodes that are up have them all. |
| It may have the only transcript | Two of those have each piece of one that is up to date. |
| Controllers that start again wait for its word | It went down after the last moment at which a leader was unsure, or it is drained. |
| A salvaged node is told of each removal | It answers no call. |
| Controllers call it, in case it leads a second cluster from an old disk | None. The ledger keeps its address for a day, and they go on calling. The first version overlooked this. |
| Two copies are required from three members on | Three undrained nodes are up. |

The fifth needs a stamp in the ledger. A leader's own memory would do only for members that it had heard itself, and an election often comes with the loss of many machines.
A member that was silent at a restart may know more for ever, so it keeps its day. A lost result blocks no lapse, since it is called lost after 5 minutes anyway.
One page that is lost for good does block all, until its holders' day is over.

The scene `declared return` showed a wait of 5 minutes in about a fifth of its seeds. A lone controller had started while a machine of another life was off, and
never called that again, so it took it for a silent witness. A leader that is unsure now calls the members that are down.

## Growing back

A job had to wish for more machines for 10 s, and 5 s more for each recovery in its life, up to 70 s. Under churn no epoch lasted so long. And it never wished for less than a quarter more.

The wait was meant for a machine that keeps coming and going, so it now belongs to that machine: 5 s for each earlier time that it came within 5 minutes. A job regains
fewer machines than a quarter once the epoch has forgone 5 s of their work, which is about what a move costs. So it never loses more than twice what the better choice would have.
Both were tried only in the simulation.

## Small machines

A node of 1 MiB was given a seat, had no room for a block, and so made the whole plan fail. The planner now tries again without the smallest machines, doubling the least size each time.
Such a node still takes the seat, so the job does not wish for a real machine that comes later. `--threads 0` avoids that.
