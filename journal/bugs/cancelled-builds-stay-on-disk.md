# Cancelled builds stayed on disk

**How it showed.** Each job that was cancelled while it compiled left a folder under `kernels` for good.

**Cause.** The worker that would have deleted the folder is killed.

**Fix.** Builds hold a shared lock. A node that starts, and each new build, deletes the folders if it can have the lock alone.
Judging by age was rejected, because a clock can be wrong and a build can be long.

**Test.** `test_a_cancelled_build_is_cleared_away` in `tests/test_compiling.py`.

**Cost.** One listing of the cache for each build.

**Found by.** The review of 282d52d that listed the known bugs.
