# `check` passed a wrong gradient and failed right ones

**Found by** an independent test of `check`.

**How it showed.** A slope of zero passed beside a term of 1e11. At a fit a right gradient was
`inconclusive` or `depends_on_ranks`, and with a solver's tolerance of 1e-6 it was `wrong`.

**Cause.** A zero was judged by the two noisiest steps, error bars and rank counts were held against
a slope that had vanished, and solvers were taken to be exact.

**Fix.** A zero passes only if it is measured, or if the misfit does not move even once its own
value is taken off exactly. Error bars are held against the slopes just beside the point, and rank
counts by the common judgement. A difference that a solver can explain is `inconclusive`.

**Test.** `test_check_verdicts.py`, `no_constant_passes_a_wrong_slope` and
`a_slope_that_has_vanished_is_held_against_those_beside_it`.

**Cost.** An input that does not move the misfit is swept twice. An error under 1,000 times a
solver's tolerance is no longer called a bug, though it does not pass.

**Wrong guesses.** The curvature was first taken as the least over all steps. The smallest steps can
round it to zero.
