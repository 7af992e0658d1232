# Judging a gradient by differences

## The problem

A table of differences is easy to print, but `check` has to give a verdict, and a false "wrong" sends
a scientist after a bug that is not there. Four small cases rule out any fixed step and tolerance:

| Misfit | What it needs |
|---|---|
| `1 + 1e-11 p` at 1 | A step far above 0.1, or rounding hides the slope |
| `exp(1000 p)` at 0 | A step far below 1e-3 |
| Either, with a gradient 1% off | To fail |
| `max(p, 0)` at 0 | To be called a kink. Ties get half each, so the central difference is exactly the gradient, and a test of central differences alone passes it. |

## The choice

Each central difference in a sweep of powers of ten gets an error bar: the larger of its distance
from the next smaller step's, and the misfit's noise over the step. The noise is read off the second
differences at the smallest steps, since an iterative solver leaves far more than one rounding. The
gradient is held against the sharpest difference that every smaller step bears out.

Two simpler rules were set aside on paper, and not built:

- *Pass if any step agrees.* A coarse step agrees within its own coarse error, so this passes a
  gradient that a finer step shows to be wrong.
- *Take the steadiest difference.* For `p + 1e-4 sin(1e4 p)` at 0 the large steps are steady at 1,
  and the slope is 2.

A kink is a gap between the one-sided slopes that stays level while the step shrinks a hundredfold,
and that no smaller step closes. So `abs` at 1e-4, which is only near a kink, is plainly right.

The direction is random, and scaled element by element. Along the gradient itself the signal is
strongest, but a component that was wrongly left at zero would never be tested.

## What failed

The unit tests in `check/sweep.rs` broke the first version twice.

- `sin(1e14 p)`, a stand-in for a chaotic model, was called wrong: every difference is tiny beside the
  claimed slope, and so looked sharp. Measuring the noise from second differences did not mend it,
  because an odd function has none at 0. The rule now is that the smallest steps must move the misfit
  much less than the largest do; otherwise the verdict is inconclusive.
- `(1e8 + p) - 1e8` with a claimed slope of 0 was called right, because the smallest steps are
  rounded away and agree with 0. Steps that the model does not feel are now left out, unless the flat
  stretch is wide, as for `max(p - 1, 0)` at 0.

With noise of about a thousand roundings added to `exp`, 2,000 points of 2,000 are called right.

## The sweeps, as of 0.3.0

One direction can miss a wrong gradient in two ways, so there may be further sweeps.

- **At a kink,** many slopes are fair. The gradient is computed again at a point 0.3% away on either
  side, and must be right at both.
- **Small elements** hardly move. Those under a thousandth of the typical one get sweeps of their
  own, in bands of a factor of 1,000. If the misfit does not feel a band, the input is checked once
  more with its small elements raised to that thousandth.
