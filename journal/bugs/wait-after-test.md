# A wait after a test gave zeros

**Seen.** A misfit was 91 where MPICH gives 17.5, and `waitany` passed over receives from
`PROC_NULL`.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** A complete request and one with a null peer had the same handle.

**Fix.** A request that may be complete keeps that fact and its data, as a buffer would.

**What failed.** The runtime's test of `waitany` added the result of a last `waitall`, which had
been zeros. With the data it grew to 1e13, where differences show nothing, so it now mixes them as
the other steps do.

**Test.** `python/tests/test_requests_in_loops.py`.

**Cost.** Such a request makes a loop's state larger by its data.
