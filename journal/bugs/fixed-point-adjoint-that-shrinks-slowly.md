# A slow series was cut short

**Found by** an independent test of solvers and products.

**How it showed.** A rod that started at its solution had a gradient 17% too small, at a tolerance of 1e-4.

**Cause.** What is left is the term over one less the rate, and only the term was tested. Terms that never shrank passed too, once their sum had grown.

**Fix.** [Each element is judged](../judging-convergence.md) by what is left of its way. A term is held against the sum itself, and not the sum of magnitudes.

**Test.** `test_a_fixed_point_allows_for_a_slow_rate` and `test_terms_that_never_shrink_fail_at_any_tolerance` in `python/tests/test_checked_solves.py`.

**Cost.** See [the design](../judging-convergence.md).
