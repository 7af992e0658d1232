# Checking the promises on real machines

The fault tests were written with the cluster, and look at moments that their author chose. This check
was written from the design and the manual, by someone who wrote none of the system. Clients record all
that they send and get back while machines fail, and the record is held against each promise.

## The promises

| In `tests/history/promises.py` | Promise |
|---|---|
| `same_bits` | Every checksum and file is that of an unbroken run. A failed command leaves no file. |
| `nothing_stale` | A changed input gets no old result or checkpoint, and `--fresh` computes again. |
| `one_run_for_duplicates` | An unfinished job that is asked for again, by any user, keeps its id. |
| `saved_stays_saved` | A result outlives one machine at once and two after repair, and ends with three copies. |
| `jobs_are_not_forgotten` | An acknowledged job stays known. |
| `resumes_from_newest_checkpoint` | It does so by itself, unless two disks are lost at once. |
| `ends_are_final` | A failed or cancelled job stays so, and only its owner cancels it. |
| `only_models_fail` | A model's error or a refusal ends a job, and is not retried. Nothing else ends one. |
| `no_recovery_without_a_fault` | Load alone is not taken for a failure. |
| `available` | Requests are answered while at most one machine is hurt, the leader included. |
| `progress` | Every job ends within 300 s of the last fault. |
| `within_budget` | `peak_rank_bytes` is within the budget. This is the product's own count. |
| `private` | Another user, or a borrowed token, sees and changes nothing. |

Not checked here: Slurm, a controller's old disk, the loss of most controllers for good, the hourly scrub,
and the shunning of stragglers (a machine was loaded twice, and the main job stayed on it).

## Method

Eighteen virtual machines of four cores, three of them controllers, and one more for the clients. Their
traffic passes through tunnels that use their own cores, and their speed varies from run to run.

`clients.py` keeps six kinds of job going: the main job's grid for 2,000 steps (512 ranks of 48 MiB on
sixteen machines), a smaller coastal job, drifters with receives from any source, a stream of tiny
gradients, a model that fails its own check, and a job that cannot fit. The first four come in pairs that
differ in one input value. References come from unbroken runs of the first build. Later builds gave the
same bits. A power cut drops unsynced writes. A fault *hit* if a job was seen running on its machines in
the 2 s before it.

## Runs

| | Commit | Faults (hit) | Requests | Jobs | Violations |
|---|---|---|---|---|---|
| 1 | `2be8671` | 15 (14) | 14,100 | 341 | none |
| 2 | `8436191` | 18 (17) | 15,130 | 436 | 3 of `resumes_from_newest_checkpoint` |
| 3 | `1606159` | 18 (14) | 14,489 | 400 | none |
| 4 | `b04dfcc` | 7 (7) | 7,483 | 177 | none |

1. Power cuts of one machine, and twice of all, once with a disk lost. The leader paused, and its disk
   lost. Cuts of one and of six machines, and two one-way cuts. 3% packet loss and slow disks everywhere.
   A pause. One machine destroyed and replaced, then two destroyed at once.
2. Power cuts of all with three machines 50 s late, of two first controllers, and twice of all in 8 s.
   Three machines cut off for 45 s, and a one-way cut. The leader killed, and its disk lost. Workers
   killed, clocks two hours ahead, a bit flipped in all of a node's chunks, a full disk, a loaded machine,
   and 25% packet loss on one.
3. The faults and seed of run 2.
4. The leader paused. A power cut of all with eight machines 50 s late, and eight cut off for 45 s. Slow
   disks with packet loss. One machine destroyed, then two.

**The violation.** If two machines were merely away for about 25 s, a job gave up its checkpoints one by
one, though no disk was lost. Any two machines held both copies of some chunk. Run 1 showed the mechanism
after its two destroyed machines, and pausing two of six local nodes sent a job from its reverse sweep
back to its inputs. The checker had excused any fault of two machines, and was made stricter before run 2.
A job now waits for the holders. In run 3 the main job never had to, so run 4 took away more machines: it
waited twice, and went on from its newest checkpoint.

## Costs

All on sixteen machines at 128 MiB a rank. No unbroken run had a recovery, the longest taking 741 s.

**Checkpoints** (target: under 5%). Waits for 2,000 steps, in turn with a build whose `LEAST_INTERVAL` is
days. There is no option for that, so no benchmark repeats it. Each first pair includes compiling.

| Commit | Without, s | With, s | Added |
|---|---|---|---|
| `2be8671` | 62.1, 56.1, 55.1, 56.9, 60.3 | 62.7, 62.0, 62.6, 69.2, 68.4 | 12% in all; 15% without the first pair |
| `e700d50` | 67.9, 58.9, 60.2, 58.8 | 69.7, 61.9, 65.0, 59.2 | 4.1% in all; 4.6% without the first pair |

The last row's pairs range from 0.7 to 8.0%, so it is at the target, not clearly under it.

**A lost machine** (target: under 15 s), by `bench/losses.py`, with one spare. The victim goes silent and
returns with an empty disk. The bits were the same. Each row is one unbroken run and one broken, so a
single figure is uncertain by some seconds.

| Commit | Steps | Wait, s | Added by each loss, s | Median | Worst |
|---|---|---|---|---|---|
| `2be8671` | 20,000 | 741, then 946 | forward 9.1, -1.0, 6.3, 13.6; reverse 14.7, 22.2, 40.0, 18.8, 16.4, 23.8, 5.5, 35.6 | 15.5 | 40.0 |
| `1606159` | 8,000 | 253, then 571 | forward 8.2, 6.6, 7.2; reverse 16.5, 18.9, 36.9, 44.5, 31.1, 36.9, 37.9, 73.6 | 31.1 | 73.6 |

The target is met in the forward sweep and missed in the reverse sweep, where every machine must rebuild
its snapshots. The rows differ in length, and in the time between reverse losses (80 s and 37 s).

**Spacing the checkpoints made this worse, and at `b04dfcc` that is not mended.** A resumed reverse sweep
takes a checkpoint after one step, and then none for 35 s or more. Six losses in a row each threw away a
whole epoch. Run 4 shows it too: in six epochs the checkpoint moved from step 17 to step 21, and the last
55 s had none. The likely cause is that the first checkpoint's duration includes the wait for the
snapshots to be rebuilt, and the rest after it is ten times that.

One thing is unexplained: the last main job of run 2 took 115 s for its reverse sweep, about twice the
usual, with no fault and little else running.
