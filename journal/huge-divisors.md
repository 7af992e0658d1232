# A divisor that is too huge fails the job

**The problem.** [Faint cotangents](bugs/faint-cotangents.md) reach only values whose every use leads to a divisor. `1 / (1 + r) + exp(-r)` with `r = 0.5 / x` gave 0 for 2 at `x = 1e-200`, in silence.

| Option | Outcome |
|---|---|
| Carry more forms | Not built. A second use needs its own term lifted too, which is a wider exponent in every kernel. |
| Mark every divisor above 1e150 | Not built. It would fail the tail of a sigmoid, whose lost slope is below 1e-150. |
| **Mark those that a quotient can make huge, and that have no faint cotangent** | Chosen. |

An infinite divisor was already marked by `g * (x - x)`. Such an `x` is now first multiplied by a number that makes it overflow from 1e150. The same mark goes to any such value at which a faint cotangent
has to be lowered, as in `1 / (1 + K / x / y)`, which the first plan had missed.

**What failed.** That second mark was at first written where the cotangent arrived. For the result of a loop's body, that is before the body is replayed, and the verifier refused the program. The marks now wait.

**What it costs.** The coastal model's reverse gains 12 products on two-dimensional fields, which is under 0.1% of its arithmetic at 96 x 64 x 16 cells. That is a count, and it was not timed.
A limiter such as `r / (1 + r)` was right above 1e150, since its two lost terms cancel. It now fails there, and needs a guard.

**Exponentials.** `1 / (1 + exp(-log(x)))` still lost its slope below 1e-154, and so did a huge side of `arctan2` and a huge diagonal of `tridiagonal`.

| Option | Outcome |
|---|---|
| Mark every divisor that an exponential makes huge | Not built. Every saturated sigmoid would fail. |
| **Let an exponential carry a faint cotangent, as a quotient does** | Chosen. The slope is then right, also in a sigmoid's tail, wherever the exponent came from. |
| **Where it cannot, mark the divisor if the exponent follows a logarithm and the quotient is below 1e-80** | Chosen. Such an exponential may be a quotient in disguise. `e / (1 + e)` is near 1, and so passes. |

A power whose exponent is data counts as both, and as a divisor, which the report had missed. Sides and diagonals are marked as divisors are.

**The limit.** A cotangent is a float, and no rule short of a wider exponent keeps every one from underflowing. What is left needs a factor of about 1e150 in the model itself, such as
a sigmoid of width 1e-200 whose exponential is also used elsewhere.

**Tests.** `python/tests/test_tails.py`.

## The thresholds, as of 0.3.0

A mask is seen if the infinity meets a finite value within ten operations of its cause, or within
three if it is carried in the state. Otherwise the job may fail, and you should mask the result. A
slope is proved to be 0 if the division and its power lie within 16 operations, with no state,
message or end of a branch between them.

A divisor that a quotient or an exponential makes huge has a cotangent too small for a float, as in
`1 / (1 + K / x)` at `x = 1e-200`. The slope is kept if every use of that number leads to a divisor,
as in a sigmoid. Otherwise a divisor above 1e150 fails the job, as an infinity does, and so does
such a side of `arctan2` or diagonal of `tridiagonal`. That may happen to a limiter in the far tail
of a plume, so guard the quotient with `where(abs(x) > 1e-100, ...)`. An exponential fails a job in
this way only if its exponent follows a logarithm, and the result is below 1e-80. Any other
cotangent below 1e-308 underflows to 0, which matters only if the model itself has factors of about
1e150.
