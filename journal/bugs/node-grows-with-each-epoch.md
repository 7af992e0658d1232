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

## Whether it still grows

In a long run with 512 workers, nodes rose from about 60 to as much as 131 MiB over 58 recoveries, which could have been a leak. So the coastal model of 64 by 64 cells ran
on three nodes of 3106f26, and a worker was killed after each checkpoint of its forward sweep. The figures are each node's anonymous resident MiB.

| Workers | Recoveries | At the start | At the end | The most in any sample |
|---|---|---|---|---|
| 12 | 390 | 20, 18, 30 | 24, 21, 29 | 25, 22, 31 |
| 96 | 115 | 74, 51, 26 | 74, 51, 28 | 79, 54, 30 |

So a recovery leaks no more than about 0.01 MiB, and nothing that goes with the number of workers. Open files did not rise. Neither run lost a node or resumed a
reverse sweep, so the long run's rise is not explained.

A node does grow with the jobs that it lists. One node of 1bae5f4c took 166 MiB after 8,000 small jobs, which is about as many as it lists, and 193 to 210 MiB at 19,500 to 22,000.
The cause of that slower rise was not found. `test_ten_times_the_jobs_take_no_more_of_a_node` has a short list.

That test failed twice, at 7.4 and 8.9 MiB of the 7 that it allowed. No new leak was found. Most of its spread came from glibc's cache for each thread, and the load
decides how many threads a node has. So the test now turns those caches off, as it leaves out stacks, and allows 5 MiB. A node in use still has them.

| On two cores, from 50 to 500 jobs | Runs | Growth in MiB |
|---|---|---|
| 0.4.0 | 12 | 2.8 to 6.4 |
| This version | 11 | 2.5 to 7.2 |
| The same without those caches, and up to 145 threads | 13 | 2.4 to 3.7 |
| The same with every job listed, which stands for a leak | 1 | 8.9 |

`malloc_trim` every 2 s did not help. What takes the remaining 3 MiB was not found.
