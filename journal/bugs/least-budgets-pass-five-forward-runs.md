# Two ways in which a reverse pass still takes over five forward runs

**Found by** the review that listed the known bugs. Both are open.

**How it showed.** Small WENO's reverse pass took 5.8 forward runs in its least budget. With one cell of 1e-200 outside its time loop, it took 7.5 where 3.6 is usual.

**Cause.** The planner limits only the repeats, whatever the adjoint costs. And the first alarm starts the whole job again, with the careful adjoint in every step.

**Fix.** There is none. The sections below have what was tried.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record besides those trials.

**Test.** The scripts `heavy_models_pass_five_forward_runs` and `second_start_costs_many_forward_runs` in `tests/known` are expected to fail. Both depend on the load, so only `make test-known` runs them.

## The least budget

A default limit that follows the estimate was tried by giving it as `max_recompute`. This is small WENO for
3,000 steps with no disk, in processor time, as the better of two runs on a busy machine.

| The limit | Least budget | Repeats a step | Forward runs |
|---|---|---|---|
| 2, the default | 9.8 MiB | 1.69 | 5.8 |
| 1.44, for an estimate of 5 | 14.3 MiB | 1.05 | Just over 5.0 |
| 1 | 17.0 MiB | 0.97 | 4.8 |
| 0.44, for an estimate of 4, which allows for its usual error | 245 MiB | 0.43 | 4.5 |

So the estimate alone narrowly misses the limit, and with its margin takes 25 times the memory. It would also refuse budgets of ordinary models, since the coastal model's estimate is 5.1 on blocks
and 5.6 on plain ranks in its least budget, and over 4 in 1 GiB. The default was left as it is. `plan` warns of this, but a run does not.

## The second start

The careful adjoint takes over five forward runs by itself, so neither keeping the first pass nor always being careful would help. On one thread, as the least of six runs, small WENO's
plain adjoint took 3.5 forward runs, and its careful one 6.1. Only a mixture of the two adjoints would, and none has been built.
The simplest is to make the stretch after the last loop careful, with an alarm wherever a NaN or a faint cotangent leaves it. That is unsound if a message enters it from the loop,
since only the careful adjoint packs faint cotangents into messages, and it would not help a huge value within a loop.
