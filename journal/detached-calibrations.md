# A calibration in the cluster is a job that submits jobs

## The problem

A calibration is 30 to 100 dependent gradients, and stopped when its client did. The search was already a Rust machine with no input or output ([search-in-rust.md](search-in-rust.md)).

## Where it lives

| Option | Result |
|---|---|
| A new kind of ledger entry | Not built. Claims, sharing, cancellation, retention, the archive, mergers of ledgers, backups and the last resort would each need a second case. |
| The leader drives it | Not built. A node decodes no user's program, and the main job's search holds 1.0 GB. |
| **A job whose epoch has one seat and no cores** | All of those, and fencing, recovery and draining, are a job's already. The ledger gained only the link between a search and its gradients. |

The job's identity includes its owner. A shared one would have had to charge each gradient to several users, and go on when the one who sent its inputs had left.
Users still share the gradients.

## What survives a loss

| Option | Written for each gradient of the main job | Result |
|---|---|---|
| The search's state | About 0.7 GB by its sizes, three times over | Not built. It also fails to outlive an upgrade. |
| A log of the answers | 21 MB more, three times over | Not built. More `iterations` could not go on from a finished one. |
| **Nothing: the gradients are saved results** | Nothing more | A new epoch searches from the start, and each question's job is found by its identity. |

It costs a replay, whose time grows with the iterations so far: 1.3 s for 41 gradients of 2,000 values, which took 7.9 s to compute, at a load average of 140. I have not timed it on the main job.
A gradient that was under way runs on meanwhile.
It also makes the gradients a cache. One that is gone is computed again with the same bits, so a quota can take them without a word, where refusing would have
ended the search after hours, for good. The latest go first: a replay reads from the start, and would otherwise evict each just before it is needed.

A search that is asked to make way [does have its state stored](bugs/search-started-over.md), once.

A failure of the model is an answer too. It is not run again within one calibration, since it may hang on the plan.

## Memory

The seat reserves the search's memory, since [no byte is given out twice](queue.md). That can deadlock: a job that needs a whole machine has it kept free,
the search's gradient cannot start, and so the search never ends. A search therefore gives up its seat if its gradient has waited while its own machine stands idle.

## The page

A calibration tells the ledger of each iterate, wherever its search runs. For `eb.calibrate` that is one more commit for each iteration: 27 ms, beside 172 ms for the smallest gradient, at the same load.

## What is not done

The search's vectors are in one process, and not in shards. At 300 million controls it would ask for 200 GB.
