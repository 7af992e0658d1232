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

## The thresholds, as of 0.3.0

The refusal does not wait in the queue. The node that takes a submission plans it for the whole
cluster, machines that are down included, and the job is not created if it does not fit. If this
takes more than 12 s, or the job misses by less than one rank's memory on each machine, it is
queued, and refused when its turn comes.

`plan` shows the size of the result: the gradients, and every row that will be recorded. It may be
up to 1 TiB. A job is refused if its first machine has too little memory to gather and save it. That
takes the lesser of these:

- three times the result, three times the ranks' parts of it, and 300 bytes for each row of each
  rank
- 512 MiB, eight times the longest row or 16 MiB, one row of each rank's parts, a hundredth of all
  the parts, and 64 bytes for each row of an output

A gradient counts as one row, unless its input is only read by records. The parts are more than the
result if they overlap, as when hundreds of ranks each read all of a large input. The job holds this
memory, if it is more than its ranks need there.

Rows under a condition on the step's number, such as `n % 100 == 0`, are counted exactly. Rows that
data decides cannot be: those under a condition on the state or an input, in an inner loop, or in a
loop that may stop early. `plan` shows the most that they could take. The same goes for a streamed
input's gradient beyond one record of each rank's part. The job holds the memory to save the most,
up to 14.5 GiB more than for the least, or else all that its first machine has for it. If the rows
outgrow that memory, the job goes on with whole machines. If they outgrow that too, or the result
has 2 GiB more than the plan counted, it stops with the same exit status.
