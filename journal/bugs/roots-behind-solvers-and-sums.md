# A root of zero lost its slope behind a solver, a sum, a drag or a cube

**Found by** the fix for [far roots](far-roots-lose-their-slope.md), and an independent test of it.

**How it showed.** Each of these had a slope of 0 at `h = 0`, with no failure: the square of a solution for `sqrt(h)`, `comm.sum(sqrt(h) + h)**2`, and, after the state, `c * sqrt(c * c)` and `cbrt(h)**3`.

**Cause.** The cotangent of a square stopped at every custom rule and at most sums over ranks. A speed hid its components, and only powers up to 2 counted.

**Fix.** All of them now fail by the root's line, since the square of a sum of roots has no slope in general.

- A rule runs a second time, on ones in the cells whose only cotangent is that of a square. What it reaches is marked. A fixed point is reversed a second time in the same way.
- A sum over ranks has a second adjoint sum for the marks.
- A speed at rest hands the mark to its components. A drag at rest keeps its 0 unless a root of zero moves them.
- A power counts up to the reciprocal of the lowest root that may be behind it.

**Wrong guess.** Carrying the marks along with a fixed point's own series was not enough. That ends after one term in a sea at rest, so a gauge seven cells from the root was missed.

**Tests.** `test_other_far_roots_hide_no_slope`, `test_a_solver_hides_no_root_of_zero_from_a_distant_gauge`, and for what must stay 0, `test_a_far_root_that_is_outweighed_keeps_its_slope_of_zero`.

**Cost.** Where an unguarded root leads to a solver or a sum, its rule is written and run twice. The second right side is zero unless a residual is. That was not timed.

**Left open.** A product of two values that a root has moved is followed only [if one has a level](a-root-times-a-level.md). Following all was built and tried. It catches `c * (1 + c)`, but marks cannot cancel, so it also failed the right slopes of `(1 - c) * (1 + c)`, as in a Riemann solver, and of `c` times a carried `c * c`. For a Rusanov scheme, `plan` went from 10.1 forward runs to 12.9.

**Since 0.5.0** this mechanism is gone, with its tests. [A root of a zero that moves fails by its line](../roots-and-ties.md), unless it is discarded or is part of a power.
