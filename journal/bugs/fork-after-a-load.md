# A process that was forked after a load was refused

**How it showed.** A script that loaded a program and then started a `multiprocessing.Pool` got the error for [a forked process](forked-pool-hangs.md). 282d52d ran it.
**Found by** a tester of that fix.

**Cause.** Converting an old program starts the global pool of threads, so every load counted as a use of it.

**Fix.** A load has threads of its own, which end with it.

**Tests.** `test_a_process_may_be_forked_after_a_load`, and `tests/test_forks.py` for the programs of both releases.

**Cost.** Each load starts and ends a thread for each core.
