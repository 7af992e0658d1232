# Three plans that misled

**Found by** earlier tests of budgets, which left an expected failure for each.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `--max-recompute` above its default, blocks repeated far more in a larger budget. | Queues and wide halos took the snapshots' room as soon as the limit let them. | The limit is lowered towards the default for as long as the estimate falls. | `test_more_memory_gives_blocks_no_more_repeats` |
| `plan` advised more memory than it would take. | It did so whenever a step was repeated, though fresh memory can cost more than a repeat. | It plans once more with no limit, and advises only if that saves a tenth of the repeats. | `test_a_plan_advises_more_memory_only_if_it_would_take_it` |
| Two machines that together had what a refusal named were refused again. | The sum was that of equal blocks, but cuts fall between rows. | The sum is raised until the same machines would do, if they grew to it alike. It is tried eight times at most. | `two_machines_may_each_have_half_of_what_a_refusal_names` |

**Cost.** Each plans again, only in the case that it mends. That time was not measured. Blocks with a raised limit may now run a kernel at a time, which the estimate does not price.
