# Repair under churn

## The problem

With 5,000 results, one machine destroyed and a change of the roster every 20 s, 764 chunks still had
two copies after nine minutes. Two more disks then went, and 103 results with them. Repair kept one
set of settled groups, cleared it at every change, even a revocation, and began again at the newest
result, with one round trip for each group and holder. A drain waited for one whole pass with no
change, which never came.

The simulation had missed it because its runs save about twenty results. Its `churn` scene puts 3,000
on six machines, destroys one, and then restarts another or revokes a user every 3 s. The old code had
1,279 and 1,284 chunks short after a minute, on two seeds, with no delay added to the links.

## The options

Only the last was built. The others fail on paper.

- **Ignore revocations.** That is done too, but restarts starve repair in the same way.
- **A cursor that is never reset.** It ends, but a chunk with one copy waits its turn behind
  thousands with two, and nothing knows the backlog.
- **A table of holders for each chunk,** to look again only at what a change touches. A year of
  results is ten million chunks on each of three nodes.
- **Chosen: a few numbers for each group.** A change makes counts stale and forgets none. Turns of a
  second alternate between counting the stalest, 256 groups to a request, and giving the rarest chunks
  one more copy each. A drain ends when every group has been in place at some time since it began, which
  later changes cannot undo.

With 100 ms added to each crossing, 14 seeds took 26 to 57 s of simulated time to repair, and 29 to 56 s
to drain.

## What went wrong

- With no delay on the links the new code ended in 3.5 and 6.5 s, between two changes, so the scene
  would not have caught a return of the fault. That is why it has slow links.
- The backlog was first published after a whole turn, and so a short one was never seen.

## What it costs

Repair starts as soon as a node counts as down, and is now quick, so a reboot leaves more surplus copies
than it did. They are not removed. Under unending churn, about half of repair's time goes into counting.

## The rule, as of 0.3.0

When a machine goes, comes or is drained, each node counts the other copies of its chunks, and sends
first those that have the fewest. Further changes do not send it back to the start.
`ebbtide machines`, `ebbtide status`, the web page and the metrics show this backlog while there is
one. A chunk counts there once for each node that could send it. A copy that has been surplus for 5
minutes is deleted, once the leader has agreed and each of the chunk's usual holders has read its
own.
