# A constant table outgrew the budget while it was loaded

**How it showed.** Before its first step, a worker held eight times a table of 24 MiB, where its budget was six times that.

**Found by** an independent test of memory.

**Cause.** The table was decoded number by number into a vector that grew, and then copied, while its compressed and inflated forms were still held. The plan counted only what a running rank holds.

**Fix.** A long constant travels as bytes, which are decoded straight into an array. The plan has room for the three copies of that moment. The same worker now holds 72 MiB, where it held 201.

**Test.** `test_constants_keep_within_the_budget_while_they_are_loaded`.

**Cost.** None was seen. That job's least budget is as it was.

**What is left.** The node, and the process that compiles the job, hold several copies before there is a plan. `test_a_constant_table_is_compiled_within_the_nodes_memory` is expected to fail.
