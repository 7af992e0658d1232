# A constant table outgrows the budget while it is loaded

**How it showed.** Before its first step, a worker held eight times a table of 24 MiB, where its budget was six times that.

**Found by** an independent test of memory.

**Cause.** The worker holds the table as it was sent, inflated and decoded, all at once. By the sizes, a gradient's program also has it twice. The buffer for inflating clears all its spare room, which can double that copy.

**What was tried.** A long constant now travels as bytes, and the plan has room for three copies of each. That was taken for a fix, since a test sampled only 72 MiB. But the sampling had missed the peak. With a table of 64 MiB and a budget of 384, the worker still holds 570 MiB.
Inflating through a writer, which clears nothing, brought that to 436 MiB in a trial. Sending equal constants once has not been tried.

The node, and the process that compiles the job, also hold several copies before there is a plan.

**Tests.** `test_constants_keep_within_the_budget_while_they_are_loaded` now reads the system's own peak. It is expected to fail, as is `test_a_constant_table_is_compiled_within_the_nodes_memory`.
