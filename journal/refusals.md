# Refusing up front

## The problem

A model that records 168 GB planned as 1.7 GiB, ran both sweeps and then failed. Another result passed the
largest frame, so the node hung up on its worker, and tried 20 times. And a job was first planned by its
lead, so on a busy cluster an impossible budget waited eight minutes for its refusal.

## Counting the result

The options were weighed by reasoning, and only the last was built.

- **A row for every step** is a sound bound, but refuses the usual `when(n % 1000 == 0, record)` on any large grid.
- **Checking only as the job runs** refuses nothing up front.
- **Evaluating the conditions.** Those that depend on the step's number alone are run by the interpreter, 4,096
  steps to an array, and once for all the ranks that share them. That is exact for the usual case. What data
  decides gets a bound, which is shown but refuses nothing, since such programs ran before. A worker stops
  when it has written more than could be gathered.

The memory for saving is a count of copies, checked against the peak resident memory of a node and its workers:

| Result | Planned | Measured |
|---|---|---|
| 300 rows of 1 MiB | 2.36 GiB | 2.11 GiB |
| 4 million rows of one number | 1.49 GiB | 1.38 GiB |

Our first guess for a row's own cost, 192 bytes, fell short on the second. Streaming the parts to the store would
lift these limits, and is not built.

## Where a submission is planned

- **In the client** would miss those who post a specification, and would plan with the client's disk.
- **In the leader, after admission,** would leave `submit` returning the id of a doomed job. A late verdict could
  also stop a job that had meanwhile been submitted again with a right budget.
- **In a worker of the node that takes it, before admission,** serves every interface and changes nothing that is
  stored. It costs a second planning, so the node remembers what has passed, and a client that waits for its job
  skips it on an idle cluster, where the lead answers as soon.
