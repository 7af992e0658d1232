# A refusal printed a number of 309 digits

**Seen.** With `max_recompute=inf`, a refusal for memory spelled out the greatest float as the limit.

**Found by.** A tester.

**Cause.** The client sends no limit as the greatest finite number, and the refusal printed it.

**Fix.** The refusal names no limit that a count of repeats cannot reach. That costs nothing.

**Test.** `a_refusal_names_the_least_budgets_that_work` in `schedule`.
