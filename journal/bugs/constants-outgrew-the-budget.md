# A constant table outgrows the budget while it is loaded

**How it showed.** Before its first step, a worker held eight times a table of 24 MiB, where its budget was six times that.

**Found by** an independent test of memory.

**Cause.** The worker holds the table as it was sent, inflated and decoded, all at once. By the sizes, a gradient's program also has it twice. The buffer for inflating clears all its spare room, which can double that copy.

**What was tried.** A long constant now travels as bytes, and the plan has room for three copies of each. That was taken for a fix, since a test sampled only 72 MiB. But the sampling had missed the peak. With a table of 64 MiB and a budget of 384, the worker still holds 570 MiB.
Inflating through a writer, which clears nothing, brought that to 436 MiB in a trial.

**Fix.** Equal constants travel once, and a worker lets go of each form before it makes the next but one. It inflates through a writer. The same worker now holds 258 MiB of its 384.

**Compiling** comes before any plan. For a table of 56 MiB, these are the peaks in MiB.

| | The node | Its compiling process | All processes at once |
|---|---|---|---|
| A gradient, before | 340 | 469 | 526 |
| A gradient, now | 183 | 348 | 374 |
| A forward run, now | 183 | 290 | 317 |

So a job is refused, by `plan` too, if five times its stored program is more than the largest machine has.

**Cost.** Such a job ran before, if its node had more memory than it had offered. Long constants are hashed once when they are packed.

**What is left.** Nothing reserves that memory, and the node that takes a submission compiles it however small it is. To have another node do it would not be enough, since
the first still holds three copies as it passes the program and the compiled job on. Those would have to travel by way of the store, in chunks. That was not built.

**Tests.** `test_constants_keep_within_the_budget_while_they_are_loaded` reads the system's own peak, and `test_a_program_that_no_machine_has_room_to_compile_is_refused` has the refusal.
`test_a_small_node_compiles_within_its_memory` is expected to fail.

## Masks on blocks

Every block also loads the whole of each constant field, such as a mask, and is not charged for the whole. On a grid of 2048 x 2048, whose mask takes 32 MiB, each of 16 blocks of a gradient held
41 MiB with no mask and 72 to 77 with one. Its least budget rose from 53 to 64 MiB. That is still within the allowance, which more blocks or a larger grid would pass.

A charge was built, and a review showed that it refused ordinary coasts: 64 blocks of a grid of 1024 x 1024 needed 16.2 MiB each, where 0.3.0 took 3.7. To drop the whole once a block has cut out
its part would leave the peak. The right fix is to send each block only its part, but all blocks now share one compiled program, whatever their borders. That was not built.
`test_a_block_loads_only_its_part_of_a_mask` is expected to fail.

## The allowances

A worker's code, stacks and buffers do not shrink with the budget, so to charge them would only refuse every budget below their size. A worker with a budget of 0.5 MiB held 5.7.
`test_a_worker_keeps_to_its_budget_with_no_allowance` is expected to fail.
