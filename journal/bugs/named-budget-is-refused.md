# The budget that a refusal named was refused

**How it showed.** For a model with three time loops, the budget in a refusal's message was refused in its turn, and so were some larger ones.

**Cause.** Memory is shared among loops by a search that lowers the repeats' cost, while `--max-recompute` limits their number. A little more
memory could therefore give a cheaper plan with too many repeats. The message rounds up, and landed on such a budget.

**Fix.** If the plan for a budget repeats too much, the planner finds the least budget that is enough, as it did for the message. If that is
within the given one, its plan is used.

**Test.** `python/tests/test_named_budgets.py`. A test of the planner alone, with made-up sizes, passed without the fix and was dropped.

**Cost.** None for a budget that was accepted before.

**Found by.** The review of 282d52d that listed the known bugs.
