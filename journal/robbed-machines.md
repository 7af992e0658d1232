# Robbed machines

## The problem

With [lanes](lanes.md), the first pass on 32 real machines was no quicker than before, and their cores were idle for two thirds of the time. I took that for the depth of the pipeline or the
period of the exchanges, and eight variants of those had changed nothing.

## The critical path

A scratch build recorded when each job became ready and what had made it so: another job, a message, or the caller. Following those causes back from the end gives the one chain that set the wait,
across all machines. The commit "Keep the scratch tools that trace a job's critical path" has the patch and its scripts. The job was the main one for 2,400 steps, with fixed shares by each machine's speed alone.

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

The plain loop won all three times, by 1.4, and again by 1.3 on other machines (20.4 s against 26.5), and cut the stolen time of most robbed machines by half or more. I suppose that a host takes `pause` for a wish to give way.
The weather changes as much between two runs, so the other rows prove little. `worker/src/theft.rs` starts such loops only once a machine has been robbed, and only if the job has all its cores.

## Leaving them out

Each round carries the part of a machine's time that was stolen lately. The [balancer](sliding-cuts.md) prices a batch at its work plus a stall that grows with that part, and spares the worst machines as far
as that pays. A core that is kept awake also shows whether a spared machine is still robbed. These are gradients of 7,200 steps on one set of 32 machines, once each, whose floor was about 25 s.

| In the order in which they ran | Wait, s | First pass + reverse | Repeats from the log | Sent, GB |
|---|---|---|---|---|
| A stall of 120 ms times the theft, and leaving the log at 1.25 times the work | 95 | 31 + 59 | 10% | 102 |
| 40 ms, with pinned threads, two strips, CUBIC, and batches of 12 and 10 steps | 64 | 20 + 42 | 35% | 106 |
| That with fixed cuts | 66 | 25 + 40 | all | 56 |
| Sliding again, with batches of 8 and 6, and leaving the log at 1.6 | 61 | 25 + 35 | 89% | 58 |
| **0.4.0** | **156** | 46 + 101 | | 52 |
| 100 ms times the theft beyond 7%, with batches of 16 and 6 | 68 | 18 + 44 | 7% | 130 |
| That with batches of 12 and 6, in a calmer minute | 55 | 19 + 34 | 76% | 68 |

**I expected two to three times from leaving machines out, and have shown a tenth at most.** These hosts were milder than the first set, and keeping cores awake had already removed much of the theft. What we learnt:

- **A theft under about 7% is harmless.** The first rule, which was linear, left out up to 13 machines and was slower than fixed cuts: 20.4 s against 17.2 for a forward run.
- **Leaving the log is dear.** A reversed step takes about 4 ms on it, with the cores 70 to 90% busy, and 6 ms or more off it. Each stretch of repeats begins with no past for the packer, so the traffic
  doubles. The product charges that a usual block's work again, and counts half the stall in reverse. It may also go back to the log.
- **A bad spell is still slow.** The whole job took 210 s on those machines later, with six to ten of them robbed. It made 77 decisions, read 23% of its repeats from the log, and twice stood nearly still for 5 s.
  That build lacked the halved stall, the way back, and [stretches of twice the length](every-second-state.md). The product's last rules have run only on calm machines.

## The other changes

These are plain forward runs of 7,200 steps on the same machines, in seconds. Pairs ran in turn.

| Change | Without | With | Kept |
|---|---|---|---|
| Each thread pinned, beside the loops that keep cores awake | 17.9, 13.8, 15.2 | 15.9, 13.2, 13.4 | yes |
| Batches of 12 steps and two strips, in place of 8 and bands | 15.9 | 13.7 | yes, with 16 steps, from 16 machines on |
| CUBIC in place of BBR | 13.6, 14.1 | 13.0, 12.5 | yes |
| A grain of 4 rows in place of about 15 | 13.2, 13.4 | 13.0, 14.1 | no |
| That, and patches of 8 rows | 13.2, 13.4 | 13.9, 13.8 | no |
| Patches of 48 rows and 32 groups | 20.4 | 20.0 | no |
| Batches of 16 steps and three strips, in place of 12 and two | 13.2, 13.4 | 13.4, 13.3 | only the 16 steps |
| The engine's own threads spin, in place of those loops | 15.9 | 20.7 | no |
| A checkpoint every 2 s | 13.0, 12.5 | 15.8, 14.7 | They come by their cost. |

The two strips were never timed apart from the longer batches. Sixteen steps in a halo of 24 cells leave the 8 that the adjoint needs, and so have less margin than twelve.

## What is next

1. Run the last rules in a bad spell, and trace those standstills. I suspect old snapshots that must leave a robbed machine.
2. Off the log, let a stretch's first batches be predicted from something, or make the log again ahead of its use.
3. A first pass still takes about twice its work. Half of its path is the wire's tail, which was three times as long with snapshots and checkpoints as without.
4. The simulation has no thefts. Only the balancer's own tests hold that rule. `theft.rs` has tests of its parts, but none runs on a robbed machine.
