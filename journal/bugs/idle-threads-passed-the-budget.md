# Idle threads passed the budget

**How it showed.** One rank with a long, deep channel and eight threads held 618 MiB in a budget of 321 MiB, while `peak_rank_bytes` was within it.

**Found by** an independent test of memory.

**Cause.** Every thread that took a share of a kernel made all of its scratch memory, and kept that for good. The plan charged it once, and only while the kernel ran.

**Fix.** A thread keeps at most 1 MiB. A larger scratch is an ordinary array, which is metered and freed after the call. Only as many threads help as the spare part of the budget has scratch for. A rank that receives messages leaves half of that part to late ones.

Charging for every thread would have made the least budget depend on the machine.

**Test.** `test_idle_threads_help_only_as_far_as_the_budget_gives_them_memory`.

**Cost.** Such a kernel runs on fewer threads if the plan fills the budget, and at worst on one. That was not timed.
