# A node's memory grew with every recovery

**How it showed.** With 128 worker processes, a node gained 17 to 28 MiB at each recovery, and passed 200 MiB.

**Found by** a tester who ran one job for long under faults.

**Cause.** It was no leak. The allocator gives each thread a heap of its own, up to eight for each core, and keeps what is freed there. Each epoch's
large messages passed through other threads.

**Fix.** A node has two heaps. Workers keep the default.

| With 48 workers, MiB | First epoch | Tenth |
|---|---|---|
| 282d52d | 63 | 112 |
| With `malloc_trim` every 5 s, which was the first guess | 56 | 108 |
| 282d52d, with two heaps | 32 | 30 |

**Test.** `test_a_node_has_no_heap_for_each_thread_to_grow_with_each_epoch`. A test of resident memory over ten quick recoveries passed without the fix, and was dropped.

**Cost.** A node's threads may wait for each other to allocate. That was not measured.
