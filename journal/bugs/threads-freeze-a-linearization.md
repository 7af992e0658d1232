# Two threads froze Python for good

**Found by** an independent test of solvers and products.

**How it showed.** One thread asked for the first `vjp` of an output with rows while another called `lin.at`. No thread ran again.

**Cause.** The first held the lock on the rewritten programs through a job, whose progress reports take Python's lock. The second held Python's lock and asked for the first.

**Fix.** The lock is let go during that job, and `at` lets go of Python's. So do the other calls that were found to wait with it: loading and saving a program, writing an `.npz` or a trace, and closing the last client of an embedded node. The client's other locks are never held across a call into Python.

**Test.** `python/tests/test_python_threads.py`, whose progress function waits for the other thread's `at`.

**Cost.** Threads that ask for the same first `vjp` at once each submit the job that finds the rows. They share one job unless `fresh` is given. That was not timed.
