# Robbed machines

## The problem

With [lanes](lanes.md), the first pass on 32 real machines was no quicker than before, and their cores were idle for two thirds of the time. I took that for the depth of the pipeline or the
period of the exchanges, and eight variants of those had changed nothing.

## The critical path

A scratch build recorded when each job became ready and what had made it so: another job, a message, or the caller. Following those causes back from the end gives the one chain that set the wait,
across all machines. The job was the main one for 2,400 steps, with fixed shares by each machine's speed alone.

| Seconds on the critical path | First pass | Reverse |
|---|---|---|
| A running job's thread had no core | 5.5 | 11.4 |
| On the wire | 3.9 | 4.4 |
| Computing | 2.6 | 4.8 |
| Ready, and waiting for a thread | 0.9 | 2.7 |
| Rounds, and two machines whose records were lost | 1.0 | 0.2 |
| **All** | **13.8** | **23.6** |
| Of which on the one worst machine | 7.3 | 12.6 |
| The mean machine's processor time, for each core | 2.4 | 6.8 |

**The wait belongs to the few machines that their hosts are robbing just then.** Three to six of the 32 lost 30 to 70% of the time in which they wanted to run, and the others under 10%.

- Such a machine is bound by latency. Every wake-up and crossing there takes about 10 ms, and a batch has about nine in a row. One with under half a share still held all others up.
- They change every 10 to 60 s. The second fastest machine of the first test had 77% of the critical path five minutes later.
- A test before the job does not find them. Leaving out the five that lost most in two seconds of spinning gave 11.9 + 27.5 s, as others then took their place.

The prototype took 12.0 + 19.6 s on those machines, straight after our 18.8 + 29.8. So it waits for the same thing, and its design is no cure in such weather.

## Halted cores

Three machines that lost under 5% while all their cores spun then lost 40 to 60% under the job. So much of the theft comes from halting: the host wakes a core behind other work. These are forward runs
in the order in which they ran, on 27 machines and then on all 32, with a scratch build's settings.

| An idle core | Seconds on 27 | On 32 |
|---|---|---|
| Spins with `pause` | 21.0 | |
| **Has a plain loop of the lowest class** | **12.2** | **14.9** |
| Spins with `sched_yield` | | 15.0 |
| Halts, as before | 17.1 | 20.9 |
| Spins with `pause`, in the lowest class | 17.9 | |
| Spins with `sched_yield`, pinned and in the lowest class | | 19.6 |
| **Has a plain loop of the lowest class** | **12.7** | |
| Has such a loop that calls `sched_yield`, with the engine's threads niced | | 24.9 |

The plain loop won all three times, by 1.4, and cut the stolen time of most robbed machines by half or more. A host takes `pause` for a wish to give way, which is why spinning had never helped.
The weather changes as much between two runs, so the other rows prove little. `worker/src/theft.rs` starts such loops only once a machine has been robbed, and only if the job has all its cores.

Choosing CUBIC in place of BBR for the links showed no clear gain: 18.8 + 29.8 and 14.5 + 26.4 s, against 17.7 + 40.1 in a cold first run, with like delays on the wire.
