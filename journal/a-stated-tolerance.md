# Two divisions agree within a stated tolerance

## The problem

Release 0.2.0 tried to tell rounding and ties from mistakes by a third run, in which they were nudged ([proved-or-compared.md](proved-or-compared.md#rounding-and-ties)).
A difference within 256 times what that changed was "undecided", and the job gave its gradient with a warning. Tests showed two wrong answers:

- A tie in a running maximum had another slope than on one rank, and excused a derivative that the model lost at every cut.
- A chaotic model with swapped halos passed.

Three rounds of fixes had each found another form of sum or tie. A right chaotic model and a wrong one can give the same three answers, so no rule on them is sound.

## Options

| Option | For | Against |
|---|---|---|
| Keep the third run, with a smaller margin | No model needs a word. | It still excuses mistakes, and fails right models whose nudge lands close by chance. Its code is at 01e2a2c. |
| Give the answer of one rank | No difference is left. | The bits would depend on whether one rank fits the budget. |
| Compare misfits only | Ties pass. | An earlier prototype missed 6 of 30 wrong gradients. |
| **Agree to 1e-8, or to what the model states, or fail** | It errs only by refusing, and the message names the word. It deletes 532 lines of nudging. | A tied or chaotic reduction by hand needs `comm.sum`, `grid.max` or `rank_tolerance`. |

A loose `conjugate_gradient` loosens only the gradient's tolerance. Its sums are exact, so its forward bits are the same on any ranks, and only its cotangents
are rounded otherwise. With one tolerance for both, a solver at 1e-3 would have hidden a mistake of 1e-5 that the misfit shows.

## What I got wrong

- **The allowance at a perfect fit was the same hole.** It allowed 1e-10 of the gradient times the inputs, as what a rounding of the inputs could do. A chaotic model's gradient is
  huge, so with the third run gone, a logistic map of 30 or 200 steps passed as "compared". Only a test that expected a refusal showed it.
  In any units the two cases look alike, since in both a tiny change of the inputs undoes the misfit. So the allowance now also needs a misfit below 1e-6.
  That is the one absolute size, and it only narrows what passes. A chaotic model whose misfit is smaller still gets the allowance, and its `rank_check` says so.
- **That bound can refuse a twin experiment.** I calibrated one number in a rod at 280 K with `allreduce(t.sum())`, at three tolerances for each error of the readings.
  With errors of 1 and 0.01 K all six passed, within the allowance. With 0.0001 K two of three failed, at a misfit of 2.8e-5 that differed by 5.3e-8. Fitting all 241 inputs passed in all nine.
- **A stated tolerance started a calibration from nothing.** The logbook's key hashed each instruction's number in the table of lines, which a line that computes nothing shifts. It now leaves those out.
- **The third run had lent memory.** The limit on repeated steps is over all runs, so its slack let a model with `own=True` terms run in the least budget of its own ranks, 21.52 MiB.
  It now needs 21.54 MiB, as 0.2.0 did for the same model with an exact sum.
- **Ten lines did not prove an extreme.** A tile that each rank fills with its own number has a formula on every rank, so the claim must also count among the calls that all ranks make alike.
  And a misfit that was just `grid.max(f)` stayed unproved, since the mark of a shared value came before its last addition.
  The place of an extreme is proved only on a grid with no land: infinite water ties with land, whose first cell may be in no tile.

## A calibration

It compares its first point and the one that it reports. The first alone misses a flow that turns round later, and the others only steer the search: a wrong gradient
on the way costs iterations, but the reported misfit and gradient are those of one rank. The probes that check convergence are not compared.
A late mistake now fails at the end. The logbook keeps the gradients, so after `rank_tolerance` only the two comparisons run again.

### Twin experiments

A tester fitted one number in a rod at 280 K on seven ranks, with `allreduce(t.sum())` in each step, five errors of the readings, with and without noise, and three tolerances.
Nine of the 30 were refused at the end. Only two of those were the bound of 1e-6. The other seven had noise, so their misfit was about 240 and agreed, while their
gradient had vanished and differed by up to 2.4e-3 of what was left. An error of 0.01 K with the default tolerance was among them.

| Option | Result |
|---|---|
| Raise the bound of 1e-6 | Not built. It cannot help the seven, and it lets chaotic models in again. |
| Allow the gradient 1e-10 of the ranks' parts, in place of 1e-12 | Kept, since it also serves a lone gradient at a fit. It cannot help a misfit, or a field whose terms cancel in time. |
| Hold the end to 1e-10 of the start's residuals and gradients | All 30 pass, but it gave wrong answers. It is in 5aa7c6cc. |
| Compare only beside the end | Not built. It misses a mistake that acts only within the step. |
| Allow what a nudge of the inputs changes | Not built. It is the third run again, and an end that is chaotic would excuse anything. |
| **Compare a short step to either side, and hold the end to 1e-8 of the gentler side** | The twins of the tests pass, down to errors of 1e-5 K with and without noise. It takes five gradients where the last took one. |

The end is first compared as before, so that `rank_check` claims no less than is true. Only if that fails is it run again, with tolerances that are rounded up to a power of ten.

I first took the start's size as the measure, and thought that only an odd model would abuse it. But any start that is 1e10 times steeper than the end gave a tolerance of 1.
A model that lost 1e-4 of slope near its least passed from 30 up the side of a `cosh`, and from 1e5 up a quartic. The steps beside the end know nothing of the start's slope.
They are shortened until the cost is a parabola, so a mistake that still passes moves the least along them by about 1e-7 of the step at most.
One tolerance serves all the inputs at the end, but the two sides hold each input to its own.

## What each change gains

These are seconds in the sweeps, on four ranks and one thread. The two builds ran side by side on 32 cores at a load of 400 to 750, so the times are rough.
Each case gave the same bits with both.

| Change | Case | 0.2.0 | Now |
|---|---|---|---|
| No third run | A rod of 200,000 cells and 200 steps, with `allreduce(t.sum())` in each | 3.95, 4.05, 3.46 | 7.01, 2.18, 2.22 |
| Extremes are proved | The flood example at 128 x 128, with 300 steps | 8.90, 9.36, 3.31 | 3.33, 4.34, 2.43 |
| Two comparisons in a calibration | Ten iterations on that rod's start: 13 gradients before, and 14 now | 14.0, 16.1, 19.8 | 11.0, 10.7, 14.0 |

## Old programs

A saved program with a third run is held to 1e-8, since it does not say how loose its solver was. To pass it with a warning would have kept both wrong answers, and
let through mistakes that 0.2.0 refused. `compare=False` gives its old bits. An old result keeps its words, from which its standing is read in one place.

## What no comparison can find

- **One rank has no room or no time.** A mistake such as a wrong branch for `comm.size > 1` is shared by all other counts.
- **A team has the same size on any count.** Both runs then divide its work alike.

In both, the mistake is defined by a serial run that cannot be made. The program on N ranks is also the right program of some other model, so nothing in it or in its
answers marks it as wrong, and its gradient is the true derivative of what was written. To refuse all such jobs would refuse every model with halos by hand that is too large for
one rank. So they warn, and the manual lists this among its limits.

## The allowance at a fit is gone

The bound of 1e-6 was itself a wrong answer. The chaotic model with swapped halos, with its misfit times 1e-8 or 1e-30, passed with only a note. A perfect fit and a chaotic model both have a misfit that a rounding of the
inputs undoes, so no rule without units can pass one and refuse the other. Both are now refused, and the message names `comm.sum`, with which a right model has the same bits on any ranks.
What is left allows only for terms and parts that cancel, and scales with the misfit. The cost falls on a twin experiment at its truth that uses a rounded sum.
