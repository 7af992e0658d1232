# One rule for whether a job fits

`plan`, the screening and the lead each had their own account of what machines give a job, and eight bugs
lay in the differences. Now `Layout::roomiest` chooses the machines, `Room::new` takes off what whole ranks
and processes cost, and `Room::fit` plans. All three call those.

## When a refusal is final

| Option | Verdict |
|---|---|
| Never, once a job is accepted | A job that an upgrade has made too large would wait for ever. So would one that was never screened. |
| Mark the jobs that have been seen to fit | The same after an upgrade. A calibration's gradients are new jobs, and would have no mark. |
| Store the machines on which it fitted | Up to a thousand sizes for each of 10,000 jobs. |
| **Store two numbers: the largest machine, and the usable total** | Chosen. A calibration's gradients inherit them. |

So the lead refuses only if the whole cluster cannot hold the job, and either the cluster is no smaller
than when it took the job, or no memory would help. Two numbers do not describe a cluster fully. One of
another shape, with no less by both, can still refuse a job that fitted narrowly.

## Finding the machines

What the screening accepts, the queue must be able to give. It used to choose by cores, so a job with no
budget never got a second machine for its memory alone. After two shortages, a job now gets whole machines
in the order of their memory, and twice as many after each further one. Giving it all of them at once
would save up to ten short tries, but would empty a large cluster for a job that needs two.
