# A slope was lost behind an infinity

**How it showed.** A harmonic mean with one zero gave a slope of 0 for -20.6, and no kink. A root that was taken before a loop and squared inside
it gave 0 for -3, with no kink either. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** Zero times anything is zero in the adjoint, which masked land needs. It also hid an infinite value that nothing discarded. Kinks of steady
values were counted only where the loops' cotangent was not zero.

| Option | Outcome |
|---|---|
| Give the true slope | It needs the order of each infinity, and so another arithmetic. That is used only to [prove a slope of zero](hill-function-fails.md). |
| Fail at any infinite value that has a cotangent | It would fail land that was masked before the division. |
| **Mark the infinity with NaN, and let masks drop the mark** | Chosen. |

**Fix.** Where an operation makes a finite value of an infinite one, the infinite one gets a NaN for a cotangent. That is steered to the zero which caused it.
A mask drops it there, and otherwise the job fails with the line and a way out. Kinks are followed into later phases, and shown with the result.

**What failed.** The first version had two faults. A root or a logarithm of the infinity erased the mark, and so did a square behind it, as in
`1 / sqrt(1 / a**2 + 1 / b**2)`. That was found by a tester who tried to break the first fix. And right models failed when the infinity was a constant, or had been
exchanged, since the mark then spread to finite neighbours. That was found by four of 5,000 random programs, and by the same tester. The second version took the mark past a square under any root, even one of a value that was finite
again, as a mixing coefficient is where there is no shear. Another tester found that.

**Limits.** Steering looks ten operations back, and three if the infinity lies in the state. Further back the mark spreads, so a masked model may fail. If the
square behind a root's infinity lies in the state, the slope is 0 and a kink is counted, as for `sqrt(a * a)`.

**Tests.** `python/tests/test_infinities.py`.

**Cost.** With the [deleted shortcuts](masked-solve-then-trimmed.md), the coastal model's program grew from 1,117 to 1,222 operations on layered fields, and from 930 to 1,471 on
flat ones. On 128 x 128 cells and one thread, ten reverse passes took 1.79 to 2.21 s before and 1.90 to 2.22 s after, on a machine with a load of 70. That noise would hide 10%.
