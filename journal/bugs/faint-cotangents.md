# A slope was lost behind a huge number

**How it showed.** A harmonic limiter, `2 / (1 / a + 1 / b)`, gave slopes that were 100% off in a plume's tail, with no failure and no kink. `1 / (1 + K / x)` gave 0 for `1 / K`
at 1e-200. So did 282d52d. **Found by** a tester of the fixes for [such tails](tails-of-waves.md).

**Cause.** The sum's cotangent is 1e-400 there, before the inner quotient makes it ordinary again. No order of operations within one rule can help, since that number passes between two rules.

| Option | Outcome |
|---|---|
| A wider exponent in every kernel | It would cover every form, but is another design. |
| Mark a huge number as an infinity is marked | It would fail limiters whose gradients for constants are right. |
| **Carry that cotangent apart, times 2^1130, in those cells only** | Chosen. |

**Fix.** `faint.rs` does so where a divisor is above 1e80 and its quotient below 1e-80, and likewise for a negative power and `arctan`. The operations' own rules take it back to the quotients that made
the divisor huge. It enters only values whose every use leads to such a divisor: in `r / (1 + r)` two faint terms cancel, and saving one alone would spoil a slope that is right.
`arctan2` had lost its slopes above 1e154, and now scales its sides first. A developer found that by reading.

**What failed.** At first the cotangent's own size was not tested. One that was huge, as in `(1 / (1 + 1 / x)) / x`, overflowed, and 9 of the formulas below failed that had not.
A lifted cotangent also became infinite at a root of zero, where a faint one counts as zero. It is now dropped there.

**Evidence.** 1,213 random formulas of quotients, at 9,262 points from 1 to 1e-290, were held to 1e-9 against differences with 1,500 digits.

| | Before | After |
|---|---|---|
| Right | 7,668 | 8,937 |
| Wrong | 1,561 | 292 |
| Failed | 33 | 33 |

Five points went from right to wrong, all in one formula whose slope is 0 and is now 9e-16. Most of the wrong ones that we read cancel, as `x * (1 / x)` does, so they are rounding. The
limiter's gradient is now within 7e-14 of an adjoint by hand.

**Beyond one block.** The first fix stopped at the state, a message, a branch and the edge of a loop. So a gradient could depend on the rank count, though `rank_check` said that it was proved: on one rank an
exchange is only windows and updates. **Found by** a tester of that fix, with `exchange(1 / c)` in a harmonic mean, where four ranks were 27% off in norm.

`carriers.rs` now finds those values over all ranks and phases. Branches and loops carry the faint cotangent beside the plain one. A message or a sum has one number for each cell, and both ends know the
value that it carried. Where that is huge, the number is the cotangent times the value times 2^500, so no message grows.

**Left open.** The slope is still lost if the huge number has another use, goes through a custom rule, or goes into a sum that stays open across steps. A channel counts as one value, so messages that share a tag
share their uses. The other use would need its own term lifted too, and that is the wider exponent. A NaN in its place would fail a limiter whose two lost terms cancel, as in
`test_faint_cotangents_that_cancel_are_lost_together`. Neither was built. A maximum over the ranks is a custom rule. It loses the slope that one rank keeps, and the comparison fails the job.

A tester of the second fix found a right gradient that it fails. If a quotient starts below about 1e-49 and a loop grows it past 1e80, its lifted cotangent overflows on the way back. `ROOM` takes it that a huge number
was never far below 1. To lift fewer cells would lose slopes in silence, where this fails the job, so the limits were left as they are.

**Tests.** `python/tests/test_tails.py`.

**Cost.** A model with a quotient in a divisor reverses the operations between them twice, and that kernel has no quick form. A gradient through that limiter, on 256 x 256 cells for 1,000 steps, took a median of 1.7 s for 1.2 s, on a machine with a load of 400.
The gradient of a mixing by the Richardson number took 1.9 times as long. That is one figure, by a tester, on a loaded machine.
The last bits of its gradient may change. The coastal model has no such quotient, and carrying them beyond one block left its program the same to the letter.
A packed cotangent overflows, and fails the job, if its product with the huge value is above 1e158.

**Since then.** What is left open above [fails the job](../huge-divisors.md).
