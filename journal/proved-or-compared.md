# Proved, compared, or neither

A job's gradient must be that of one rank. Two earlier designs tried to decide that while tracing, by rules and by a trial of a few steps
([shared-terms.md](shared-terms.md)). They passed ten everyday mistakes at 512 x 512, missed mistakes that begin late or on other inputs,
and refused right models that they could not decide.

The third run and "undecided", which this page describes, have since been [replaced by a stated tolerance](a-stated-tolerance.md).

## Options

| Option | Against it |
|---|---|
| More rules, and more shaking | Each round had found new patterns. A trial cannot vouch for the inputs that a calibration reaches. |
| Refuse all that is not proved | It refuses every mesh, solver and halo by hand. |
| Compare every job | The main job would need days on one rank. |
| Compare misfits only | In a prototype that missed 6 of 30 wrong gradients. |
| A second job, which the client compares | Each interface needs its own logic, and `submit` has no client at its end. |
| **Prove a short list, and run the rest twice in one job** | It costs a second run for whatever is not on the list. |

## How it works

- `model/src/trace/proof` gives each value a hash of its formula over whole fields, and says which part of it the rank holds. A job is
  proved if its terms have the formulas of one rank's, and cover them once. What has no rule has no formula, so a gap costs time and not a wrong answer.
  The library vouches for its reads, exchanges and gauges.
- `model/src/trace/standing.rs` chooses the reference, which is stored in the program. The older rules remain for counting a shared term once,
  and for the line in a failure's message. Their edits are made before the proof, and are under the comparison.
- `ir/src/reference` appends the reference to the first ranks' programs, with its own names for inputs, outputs and messages. Planning, checkpoints and
  recovery see one program with more loops. The merge is the only place that makes a result, and `runtime/src/comparison.rs` judges there.

## What it costs

`bench/comparison.py`, with four threads, on a machine of 32 cores whose load was over 100, so the times are rough. Each is the median of three gradients in
seconds, with the worst. Memory is MiB on the fullest rank. The gradients' bits were the same with and without the comparison. The run was stopped before
the other cases. The large groundwater case on 16 ranks was compared with 9 ranks, under a lower limit than today's. All others were compared with one.

| Example | Size | Ranks | Alone | Compared | Ratio | Memory alone | Memory compared |
|---|---|---|---|---|---|---|---|
| drifters | small | 4 | 0.457 (0.565) | 0.597 (0.682) | 1.3 | 3.6 | 3.6 |
| drifters | small | 16 | 1.090 (1.218) | 1.153 (1.202) | 1.1 | 1.2 | 1.2 |
| drifters | large | 4 | 5.817 (5.819) | 8.796 (9.147) | 1.5 | 129.9 | 146.2 |
| drifters | large | 16 | 5.694 (6.961) | 9.509 (10.009) | 1.7 | 123.1 | 148.2 |
| groundwater | small | 4 | 1.832 (1.904) | 2.227 (2.252) | 1.2 | 0.6 | 2.4 |
| groundwater | small | 16 | 5.100 (6.058) | 5.194 (5.757) | 1.0 | 0.4 | 2.1 |
| groundwater | large | 4 | 4.551 (4.624) | 10.364 (10.657) | 2.3 | 11.1 | 53.1 |
| groundwater | large | 16 | 4.296 (4.855) | 9.643 (10.308) | 2.2 | 2.9 | 6.9 |
| flood | small | 4 | 0.663 (0.687) | 1.013 (1.042) | 1.5 | 4.9 | 10.6 |
| flood | small | 16 | 1.262 (1.579) | 1.783 (1.920) | 1.4 | 1.4 | 8.5 |
| flood | large | 4 | 7.758 (8.525) | 17.696 (19.255) | 2.3 | 152.6 | 610.5 |

With a core for each of N ranks the ratio can approach N + 1, which was not measured.

The coastal model is proved, and runs once. So that its output `volume` is proved too, it now sums over the water alone. Each rank's mask is then a
constant, and the program of 512 ranks on 1024 x 1024 x 16 grew from 1.9 to 3.0 MB. Tracing took 2.0 and 2.1 s, and planning 7.1 and 6.4 s, in one run each.

## What failed

- **Another count is not the serial run.** At first a job with an array of over a million elements was "compared" with about half its ranks. A tester
  got wrong gradients through: a lost halo that blocks a plume at every cut, and a wrong branch for `comm.size > 1`. The limits are now 16 times as many
  elements and 4 times as many operations, and above them the result says that it was not compared with one rank.
- **Rounding has no absolute size.** Fixed allowances let a tracer in picomolar units pass as undecided, and failed a twin experiment in kelvin.
  The allowance now comes from the gradient times the size of its input, which is how far a rounding of the inputs moves the misfit.
- **A check in the reference failed right models** that have room for only so many particles on a rank. It is now noted, and the run goes on.
  Excusing every check was wrong: a random model hid its mistake behind the library's check for land. Only the model's own are excused.
- **The reference's reverse pass comes first,** so an infinite gradient was reported on its rank 0. It is now left to the job's own pass.

## When one rank does not fit

| Option | Against it |
|---|---|
| Leave the comparison out | It was built first. A wrong model got an answer, and the budget changed the job's id and its logbook. |
| Put the reference outside the budget, or let it borrow the other ranks' | A rank would hold N times its `memory`, which P5 forbids, and no machine may have that much. |
| Page one rank's arrays to disk, or stream them | Snapshots already go to disk. One step still needs its whole arrays, and kernels take no others. Not built. |
| Trace again once the budget is known | A saved program cannot be traced again, and a client does not know the machines. |
| **Store the model on about N / 16, N / 4 and N - 1 ranks too, and let the job's lead choose** | Tracing takes longer, and the program is larger. |

The lead takes the first that fits the budget and the machines that are up (`node/src/preparation/fallback.rs`). A checkpoint's manifest names the choice,
so a recovery keeps it. Steps of four leave three divisions, whose ranks add up to 1.3 N. Steps of two would have 2 N.

A budget that the job's own run fills has room for none of those.

| Option | Against it |
|---|---|
| Run the two one after the other, in the same memory | They would be two plans in one job, and its checkpoints are ordered within one. Fewer ranks would still not fit. |
| Let the comparison repeat more steps | It breaks `max_recompute`, and does nothing for a forward run. |
| **Give each later run ranks of its own, and the reference more of them than the job has** | The machines need room for all of them. |

A forward run holds no snapshots. So before a gradient gives up on one rank, it tries a forward run there beside the roomiest divisions, and compares that misfit too.

## Rounding and ties

| Option | Against it |
|---|---|
| Wider fixed allowances | They were tried twice, and each time excused mistakes in some units. |
| Measure only after a difference | The job would have to run again, though a model's failure is never retried. |
| Nudge every state | It breaks a model's exact tests, and every compared job would pay. |
| Report the one-rank answer | Its bits would depend on whether one rank fits the budget. |
| **A third run, with only the sums and extremes nudged that the division changes** | A model with such a sum pays for another run on one rank. |

## Ties

| Option | Against it |
|---|---|
| Keep one rank's halves at each stage, and have the ranks find the same | A rank cannot know which stages the others have won, without a collective for each, along an axis that the library does not know. |
| Fail the job at such a tie | Models start from level water. |
| Share by counts in every `maximum` | It changes limiters, and doubles the state of a field. |
| Share by counts in the stages that lead to a collective, on one rank too | It was built, and [undone](bugs/ties-in-a-maximum-of-maxima.md). The greater plus the lesser of two is smooth, and has its slope only if both share by halves. The lesser can be computed anywhere and in any form, so no guard can find it. |
| **Let each stage share by itself, and call the job undecided** | The slope is a true one, but depends on the division. |

## What is open

- **A mistake that all counts above one share** passes if one rank has no room even for a forward run, or would take days, or if it leaves the misfit alone. The result says that it was not compared with one rank.
  No other count can show such a mistake, and nor can the traces: a right model and a wrong one may differ only in what one rank computes from a whole field.
  That takes a step of one rank, whose arrays the budget has no room for. Only kernels that page them from disk could do it, and those are not built. With no time, its first steps could be compared, but
  that misses a plume that has yet to reach a gauge, and fails a right model whose misfit is not finite so early. So the limit on time was raised 64 times instead.
- **Machines that fit the job's own ranks and no other division** refuse it. Both runs' snapshots are held at once, since they are one program.
- **A model that is right only on some counts** fails if the count that fits is not among them, and its plain arrays do not show that.
  Counts that divide the job's would suit it, but have no cut of their own, and miss a mistake that acts only at the cuts that they share.
- **A mistake within 256 times a model's own rounding** is undecided. The job has three answers to go by, and a right chaotic model can give the same three,
  so no rule on them passes every right model and no such mistake. A smaller margin fails more right models, whose nudged run lands close by chance.
  To give the answer of one rank would undo the mistake's harm, but a budget with no room for one rank would then give other bits, which P2 forbids.
- **An ensemble** in which each rank reads its own row has no division on fewer ranks, and nor has a partition file for one count.
- **A tie in a maximum of maxima** is as [above](#ties). **One in an extreme over the ranks that is made by hand** also gives a true one-sided slope, but not one rank's, and is undecided. The shares need each rank's
  count, and the model's messages do not hold it. A sum of the counts beside them would make ranks wait where the model does not.
- **A recorded output** such as a rank's own mean is named in `rank_check`, and fails no job. A record of one rank's mean, or of its count of particles, is the same program when it is meant, so no rule can refuse only the mistake.
- **What a tie excuses** is in [bugs/a-tie-excused-any-mistake.md](bugs/a-tie-excused-any-mistake.md).
- **Roles** that cannot be told from mistakes are in [bugs/master-passed-for-a-server.md](bugs/master-passed-for-a-server.md).

## Which run is chosen, as of 0.3.0

The program holds the model on one rank, on about N / 16, N / 4 and N - 1, and on more than N. A job
takes the first of these that fits its `memory` and the machines, and `plan` names it. That changes
neither its bits nor its id, so use `fresh` to compare a saved result on larger machines. The last
has ranks of its own, which need more of the machines. If they lack that, the job is refused with a
size that works. A gradient that has no room for one rank still holds its misfit against one, if a
forward run fits, and says so. A count on which the model has another misfit is then passed over,
and the gradient is not compared.
