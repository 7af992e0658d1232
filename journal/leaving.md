# Machines that are taken away together

## The problem

Four of seven nodes got SIGTERM, and all the time that they wanted. They ended within a second. Each part of the job's last checkpoint
had gone to its writer and the next node on the ring, both of which were leaving, so the job started again from step 0. Once its
inputs had gone too. SIGTERM had been designed for a restart, after which the disk is back. For a spot machine it is not.

Two faults of the same family came with it. The last `drain` of a cluster reported success while its machine held the only copies. And a
job whose input was lost waited for as long as any machine was listed as down, which in a large cluster is always.

## The options

Only the last was built. The others fail on paper.

- **Send the last checkpoint only to nodes that stay.** The writer cannot know them: its neighbour's signal may come a millisecond later.
  It would not save inputs, results or earlier checkpoints either.
- **Treat SIGTERM as `drain`.** A drain needs a leader, waits for machines that are down, and closes the shelf at once. Under `down`, or
  when two of three nodes stop, the last checkpoint would have nowhere to go, and each node would wait for its whole deadline.
- **Make a stopping node refuse chunks, and have writers try the next.** When a thousand nodes stop, each chunk is sent a thousand times.
- **Chosen: the ledger lists the leavers for speed, and each node speaks for itself for safety.** Writers put listed nodes last. A leaver's shelf stays
  open until the last checkpoints are in, but from the signal on it refuses to be counted as a copy. Then it shuts, and hands over whatever has fewer than two
  copies on nodes that answer that they stay. Of two nodes that stop, the later one to be asked refuses, so they never count on each other, with or without a leader.

It stops at two copies, and not three, so that one node's restart sends no result at all. If no node answers that it stays, the whole
cluster is stopping, and it ends at once. It asks 32 nodes at most, the controllers first.

Votes move only if the leavers would take the majority. Moving them always would cost every restart of a controller a change of the voters.
A controller that has given up its vote stays for two more heartbeats. At first it did not, and in 2 of 8 seeds an idle node, which knew only
the controllers that had gone, missed the job's restart. The job then ran on fewer machines for half a minute.

The script that showed the fault now takes 21 to 23 s in all, in three runs on a loaded machine, and the job goes on from its last step.

## Drains

A drained machine is not called `Drained` while every machine is drained, nor while its vote is needed for a majority. The command waits, and says
why. Failing would have been quicker, but the usual cause is that the successors are still booting. Two tests had drained all machines
to hold jobs, and now do that over HTTP.

## Lost inputs

They follow the rule for results: lost once no machine is awaited, or after 5 minutes. Only the leader knows that, so the lead reports what it could not find
and under which roster, and the leader turns the report into a failure. The verdict thus always follows a fresh search, and an input that was sent again is found.

The first version timed the 5 minutes in the leader's memory. In 4 of 8 seeds of the scene with a steady loss of machines, one of those was the leader, and the wait
began again. The time now comes from the job's own setbacks, which are in the ledger.

## What it costs

- A node that stops counts its chunks once, and a controller may wait for an election.
- Nodes that are stopped one by one, with pauses, pass their chunks on to the last. Repair did that before, 4 s later. [Trimming](zones.md#trimming) undoes it.
- With full disks on all that stay, a node waits for its whole 25 s.
