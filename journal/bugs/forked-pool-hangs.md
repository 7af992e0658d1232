# A forked process hung

**Seen.** A `multiprocessing.Pool` hung for ever if its parent had traced a model.

**Found by.** A tester of the clients.

**Cause.** The global pool of threads is made once, and a forked child has none of its threads.

**Fix.** The child gets an error that names the cause and the ways round it. So does one that uses
its parent's `Cluster`.

**What failed.** On paper, a new pool for the child: the library can bind it only to the thread that
forked, so any other would still hang.

**Test.** `test_a_forked_process_is_told_why_it_cannot_trace`.

**Cost.** None for a process that forks before its first use of Ebbtide.
