# Twenty kills from outside failed a job for good

**Seen.** A job whose workers got SIGKILL or were paused 20 times with no new checkpoint failed.
Such faults may only delay it.

**Found by.** The review that listed the known bugs.

**Cause.** The limit is for a worker that crashes by itself, but every loss counted.

**Fix.** The node tells SIGKILL and silence from other ends. They still make the job leave a machine, and
never fail it.

**Test.** The scenes `endless kills`, `attended kills` and `killed workers`, and `workers` in `tests/history/recovering.py`.
That now holds the limit of 20 with SIGABRT, and sends SIGKILL 21 times besides.

**Cost.** A watchdog that kills every worker before its first checkpoint keeps a detached job trying, with
a note that says so. The ledger has a new cause.

**A lead that did not stand.** A review asked whether a worker that hangs by itself would now restart a detached job
for ever. Its pulses come from a thread that runs no model and takes no lock across a step, and a panic is reported
before it parks. So a model cannot cause silence: a real job in an endless `while_loop` had no recovery in 30 s, which
is five times the limit.

**Kills for lack of memory.** Three of those still failed a job in 0.5.0, and so did twenty of any kind if it had a
client and no checkpoint. Other programs may have caused either, so neither does now. The limit was there so that a machine
which offers more than it has is not starved for ever. A pause does that in its place: 10 s after the third kill, doubling
up to 5 minutes. The cost is that a job which can never fit waits, with a note that says why, until it is cancelled. Entries
that 0.5.0 logged keep the old rule. The tests are `kills_for_lack_of_memory_only_delay_a_job`,
`a_job_that_is_always_killed_for_lack_of_memory_tries_ever_more_seldom` and the scene `memory`.

## Checkpoints that are given up

A checkpoint is still given up after an upgrade, since no result may mix two engines' bits, and
once its holders have been down for as long as computing it again takes, or for 30 minutes.
From 0.5.0 on, a job [keeps its build](../rolling-upgrades.md), and so its checkpoints. To wait for holders without end would
let a machine that never returns hold up a job that can be computed again.

A trial let this build resume from a checkpoint of 0.3.0. The job went on for over 2,000 steps, and then a worker panicked on an index,
since what a rank saves has changed. Another change could as well give a wrong number, so it was undone.
