# The tail of a wave or a plume failed the gradient

**How it showed.** A tide that entered a basin of 200 cells at rest failed with the drag `u * sqrt(u * u + v * v)`, and so did van Leer's limiter in a long channel.
Shorter ones passed. **Found by** a tester of ordinary models.

**Cause.** Ahead of a front, an explicit scheme's values fall by orders of magnitude in each cell. Below 1e-162 a square is 0 though its argument is not, so nothing
dropped the root's infinite slope. The slope of `arctan2` divided by such squares too. Below 5.6e-309 the reciprocal of a divisor overflows, though the cotangent over it does not.

**Fix.** A root of squares that is zero gives no cotangent, and counts a kink as before. So a speed that underflows is at rest. The first fix missed squares that come by a message or out of a branch, as the same tester showed. So at any kink a cotangent below 1e-140 counts as zero too.

**What failed.** For a quotient, a logarithm and an angle, we first lifted a tiny argument by a power of two. The limiter then ran, and its gradient for a constant was right. But its cotangent is
a multiple of the subnormal difference, and has lost its digits before the rule sees it. A tester of the fix found the slopes for the tail's own cells off by 0.7%. A wrong slope is worse than a failure, so that was undone.

**Left open.** Those three still fail the job. They are known issues. A cotangent may also [underflow with no failure](faint-cotangents.md).

**Tests.** `python/tests/test_tails.py`.

**Cost.** A kernel with a root that may have kinks now has no quick form in a job with a custom rule either.

**Weighed later, and not built.** Seeding the whole adjoint with 2^100 would keep those digits. But each quotient would need a true division in place of the shared reciprocal, custom rules that clip would see the factor, and the lifts for faint cotangents and squares have no room for it. An infinity in the state would need its order carried forwards, as a second state in every snapshot.

**Built last, and undone.** Each of these gave its test the right slope, and another model a wrong one with no failure.

| Change | Wrong slope |
|---|---|
| `log` divides its cotangent, in place of multiplying by a reciprocal. | That of `0.3 * c * log(c)` was off by 4e-7 of itself at 1e-320, and by 2e-4 at 2e-323. |
| A cotangent is lifted only at divisors above 1e140, so that a loop has room to grow it. | That of `w / (1 + 0.5 / x)` was 0 for 2e-70 at `x = 1e-130`, and 1.2% off for `w = 1e-45` at 1e-139. |

**Since 0.5.0** no faint cotangent [counts as zero at a root](../roots-and-ties.md). Squares that are out of the root's sight drop its infinity themselves.
