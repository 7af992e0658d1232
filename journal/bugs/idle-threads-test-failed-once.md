# A test of idle threads failed once, for no known cause

**Found by** one run of `make quick` under load, whose output was not kept.

**Seen.** `test_one_rank_gets_them_only_for_large_inputs` failed. A job gets extra threads only if it has the cluster to itself.

**Cause.** It is not known.

**Wrong guesses.** That a job which has just ended still holds cores: 150 rounds of the test, each straight after another job, all passed at a load above 100.
That an earlier test leaves a job running on the shared cluster: a look after each of the 4,700 quick tests found none.

**Fix.** None. The test is unchanged.

**Test.** That test, in `python/tests/test_idle_threads.py`, is the only one. It is not expected to fail, since the failure has not repeated.

**Cost.** Nothing was changed, so there is none.
