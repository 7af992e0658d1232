# A logarithm undid an exponential, and the slope was lost

**How it showed.** `1 / log(0.5**(1 / x))` had a slope of 0 at `x = 0`, and no kink. `1 / log(2 * exp(1 / x))` had one of 0 with a kink. **Found by** a tester of the
[proofs of flatness](hill-function-fails.md). An angle between two infinities, as in `arctan2(1 / x**2, (1 + x) / x**2)`, had the same fault. That was suspected, and a developer showed it.

**Cause.** An exponential dropped an infinity's mark, since it flattens every pole. A logarithm further on undoes that. Only the zero `exp(-1 / x)` let the mark pass. Behind the angle, the squares dropped it.

**Fix.** Every exponential and power hands a mark to an infinite exponent if a root or a logarithm follows, so the job fails. Flat forms such as `1 / sqrt(1 + 2**(1 / x))` are proved flat first, and get no mark.
An angle has no limit between two infinities, so it counts a kink there, as it does at the origin.

**Tests.** `test_an_exponential_that_a_logarithm_undoes_fails` and the two after it, in `python/tests/test_orders.py`.

**Cost.** A flat form of that kind now fails if its pole lies in the state, where no proof reaches.
