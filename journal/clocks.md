# Ages, and dates

## The problem

A leader's clock was 40 days ahead for 6 s. Afterwards `remove --older-than 30days` deleted a result
that was minutes old, and new jobs stayed dated in the future. One number, the stamp, was three things:
a unique name for leases, the measure of ages, and the date. As a name it could not go back. Retention
already counted the leader's own ticks, but four other deletions compared stamps: removal by age, unused
inputs, stopped jobs with their checkpoints, and the seats that a series keeps.

The simulation jumped clocks by two days at most, and never removed by age afterwards. Its `clock`
scene lost a result on 7 of 12 seeds with the old code.

## The options

Only the last was built.

- **Move each deletion to the time that retention counts.** That mends four cases and leaves the trap
  for the fifth. Stamps would still stand still for 40 days, and the queue measures waits with them.
- **Believe a clock once most machines agree.** The nodes of `up` share a clock, and an embedded
  cluster has one. It cannot tell 40 days switched off from a clock that is 40 days ahead.
- **Chosen: stamps advance by the leader's monotonic clock,** from where the ledger left off. Every
  difference of stamps is then time that has really passed, wherever it is used. Applying a command has
  not changed, so old logs give the same leases. A calendar in the ledger maps stamps to dates, for
  showing only. It follows the median of the nodes' clocks.

A date never changes once it is given. Correcting dates after the clock returns was dropped, because a
clock that goes back may itself be the wrong one, and because `remove` names a result by when it was saved.

## What it costs

Time for which a cluster is stopped does not count. An embedded cluster therefore keeps unused inputs
and abandoned checkpoints for longer, and `--older-than 30days` removes little there. A lone machine
that starts with a wrong clock, or keeps one for over a minute, gives wrong dates to the jobs of that time.

A calibration's logbooks have no clock but the file system's. They now go only when a folder has over
10 GiB of them, and the date can only spare one.
