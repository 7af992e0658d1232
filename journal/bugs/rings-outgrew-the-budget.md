# A block's rings outgrew the budget

**How it showed.** A model with 150 layers and twelve stages in each step, on eight threads, held 748 MiB in a budget of 116 MiB, and 1,677 MiB in one of 286 MiB. The manual allows 72 MiB besides.

**Found by** the developer, on measuring a known limit after the same flaw had shown [on plain ranks](idle-threads-passed-the-budget.md).

**Cause.** Rings were left out of the budget, since they usually fit the 6 MiB that each thread has outside it. But a tile is at least twelve groups wide, so they grow with the layers and the stages without bound.

**Fix.** A block's threads share one room for rings. It is their 6 MiB each, the spare part of the budget, and what the plan charges. A task waits while the others fill the room, and a tile that would not fit alone is cut up. The plan charges what one narrow task needs beyond 6 MiB. For a sweep of several kernels that is estimated as their sum, and if it does not fit, the block runs a kernel at a time.

**Test.** `test_the_rings_of_a_deep_model_keep_within_the_budget`.

**Cost.** Such a model needs a somewhat larger budget, and uses fewer threads if the plan fills it. That was not timed.
