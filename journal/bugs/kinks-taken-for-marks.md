# A speed at rest failed the job if it lay under a root of a quotient

**How it showed.** `sqrt(1 / (h + sqrt(u * u + v * v)))` failed at rest with a NaN, if `u * u` served several cells or steps. 282d52d had given the
right gradient. **Found by** 5 of 32,000 random programs, of which the first was seed 20001587.

**Cause.** [A slope behind an infinity](infinity-on-the-way.md) is marked with NaN, and under a root that mark is handed past a square of zero. A kink
gives an infinite cotangent, which such a square should drop. But two of opposite signs added up to NaN, and that was taken for a mark.

| Option | Outcome |
|---|---|
| Ask whether the divisor was truly zero | It is out of sight if the square is steady, and so lies before the loop. |
| Drop the infinity at the root | A square that has underflowed then gets a slope of 0. This was [chosen later](tails-of-waves.md), for roots of squares. |
| Make every kink's infinity positive | A custom rule that clips its cotangent would see the wrong sign. |
| **The same, where no rule can see it** | Chosen. |

**Fix.** The infinity is made positive if the job has no custom rule. A root of squares drops it itself, in each cell where their [order](hill-function-fails.md) is above 1.
The first fix knew only unweighted squares, so `sqrt(k * (u * u + v * v))` still failed beside a custom rule.

**Limits.** In a job with a custom rule, a root of anything else keeps its sign. Two such kinks may still fail the job, and never give a wrong number.

**Test.** `a_speed_at_rest_may_lie_under_a_root_of_a_quotient`, `a_weighted_speed_may_rest_there_beside_a_custom_rule` and `a_rule_sees_the_sign_of_an_infinite_slope` in `crates/adjoint/tests/gradients/edges.rs`.

**Cost.** Two or three operations for each root that may have kinks, and the kernel that holds them has no quick form. That was not timed. A plainly positive
argument, such as the coastal model's, costs nothing.
